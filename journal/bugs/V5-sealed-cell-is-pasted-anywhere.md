# V5: a sealed cell could be pasted in any column

- **Found by** a tester of the page, a model.
- **How it showed.** A volunteer's paste put text in a private number column, or sealed text in a plain one.
- **Cause.** Only the cell's group was checked.
- **Fix.** [G104](G104-copied-cell-keeps-its-type.md) ends the first, and the page refuses the second.
- **Tests.** `e2e/private-twins.test.js`, in a browser.
- **Cost.** None.
