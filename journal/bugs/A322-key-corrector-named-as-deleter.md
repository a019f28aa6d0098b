# A322: whoever corrected a key was named as the row's deleter

**Found by** the tester of field stories, a model.

**How it showed.** Ana corrected a key, and Cy deleted the row. The conflict row said "no row (ana)".

**Cause.** A row that left its key passed for a sure deletion, and the real deletion was under a key that was not read.

**Fix.** Only a deletion writes a side with no row. If the row may have moved, its deletion is found by its ID. An answer that let a deletion stand names its curator, unless the deleter is found. That also ends A317, where a colleague's edit passed for the write of "no row".

**Test.** `key-corrector-is-named-as-the-deleter` and `revert-names-a-colleague-as-the-deleter`.

**Cost.** Where such a row may have moved, all edits to its table since the base are read.
