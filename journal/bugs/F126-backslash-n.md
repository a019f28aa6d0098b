# F126: the text `\N` came back from a workbook as NULL

**Found by** the tester of the clients, a model. It was a row's first and only value.

**Cause.** A row of NULLs is written in the same way.

**Fix.** The text is written with its backslash as `_x005C_`, and the reader takes that spelling for text. Older workbooks read as before. A spreadsheet that saves the file again may lose the difference.

**Test.** `workbook-turns-the-text-backslash-n-into-null.sh`.

**Cost.** A reader that ignores the format's escapes shows `_x005C_N`.
