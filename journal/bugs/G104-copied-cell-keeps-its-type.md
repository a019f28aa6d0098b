# G104: a copied cell kept its old type

- **Found by** the tester of the guards, a model. A tester of the page met it as V5.
- **How it showed.** Text cells that were copied to a `PRIVATE(office, REAL)` stayed text, so 9.5 was greater than 51.
- **Cause.** Only a cell's group was checked.
- **Fix.** A cell names the type that it was checked for. A reader's copy to another type is converted or refused as a plain one is, and anybody else's is refused. `reveal` converts an older cell that is of the wrong type, or fails. [The rule](../private-twins.md) has the options.
- **Tests.** `copied-cell-keeps-its-old-type`, and `TestASealedCellIsCopiedAsItsPlainTwin`.
- **Cost.** A new cell is 4 to 13 characters longer, from format 6.
