# S69: a fraction and a time with an offset were overwritten, though nobody edited them

**Found by** the tester of clients and connectors, a model. LibreOffice saved the texts `1 1/2`, `-inf` and `WAHR` of a CSV export in a workbook as 1.5, `'-inf` and true. R wrote `12e` as `12`, and pandas with pyarrow put a time in UTC. The import took each for an edit. 0.3.0 does the same.

**Cause.** `internal/files/respell` knew none of those spellings.

**Fix.** It knows them. A person may also type 1.5 or 12, so the import asks.

**Tests.** `sheets/fraction-in-a-workbook-overwrites-its-text`, `sheets/pyarrow-overwrites-times-with-an-offset`, `TestTexts` and `TestTextsInAWorkbook`. They write the spellings that the tester saw, and don't run those programs.

**Cost.** One more question. Asking only about a lone cell gave [S71](S71-code-gets-its-letter-back.md).
