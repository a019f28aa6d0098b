# S1: the species code NA became NULL

**Found by** the first pass of testing, a model. One empty cell of an export was filled with `NA`, and every `NA` in the file was then read as no value. In reverse, a cell that held `None` could not be emptied.

**Cause.** One cell was taken as proof that R or pandas had written the whole file.

**Fix.** A program treats all such cells alike, so the cells that are still as they were exported decide (`internal/files/missing.go`). R leaves no NULL empty, and pandas leaves no `None`. Where the signs disagree, the import is refused and names `--null NA` and `--verbatim`.
Looking only at the file would not do: a pandas script that writes one `None` would turn all the emptied ones into edits. So the file is compared with its base. We first took any empty cell as a sign against R, which refused the penguin data once one number was emptied.

**What the first fix missed.** The tester of these fixes, a model, showed two more files that can be read in two ways. In a file from R, a column that knows the code `NA` had it in place of another code, and in a new row. And a table's only NULL was filled with its first `NA`. Both are now refused. An `NA` from R where the export had a NULL stays no value, or no untouched file from R would go in.

**The last case.** Several new `NA` in text columns still counted as a sign of R, though a person who fills the only two empty cells gives the same file. Now only two signs count: `NA` in a column that takes no text, and quotes around a plain word. Without either the file is refused.

**Test.** `sheets/two-empty-cells-cant-get-code-na`, `sheets/known-code-na-from-r-empties-species`, `sheets/only-empty-cell-cant-get-code-na`, `sheets/species-code-na-becomes-null`, `sheets/emptied-none-cell-is-kept`, `TestNAIsACodeOrNoValue` and `TestWhoEmptiedAWord`.

**Cost.** A file with such cells is read once or twice more, which was not measured. A file from R may need `--null NA`, if a column has `NA` as a code, or if readr wrote it and all its NULLs are in text columns.
