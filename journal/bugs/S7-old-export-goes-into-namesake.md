# S7: an old export went into another table or column that had its name

**Found by** the first pass of testing, a model. Last season's workbook overwrote this season's rows. After a change of type, an untouched export changed cells.

**Cause.** A label of another table was dropped, a plain import never read one, tables were matched by name, and cells were read by the present type.

**Fix.** `internal/files/exported.go` compares the tables' identities and asks if they differ. A file with no label and no known path is compared with the rows of each earlier table of that name. A plain import reads headings by the label too. A cell that is written as the export wrote it is read by the old type, and converted. Reading every cell so would turn a typed `007` into `7` after a change from `INTEGER` to `TEXT`.

**Test.** `sheets/old-export-*`, `sheets/plain-import-ignores-renamed-column` and `TestAnExportStaysWithItsTableAndColumns`.

**Cost.** One more question after a table is dropped and loaded again. The time was not measured.
