# S55: a German spreadsheet overwrote the untouched texts `3.000` and `12. Mai`

**Found by** the third tester of clients and connectors, a model, with LibreOffice. The fixes of S43 and S50 had left it.

**Cause.** The exported text was read only as an English program reads it.

**Fix.** It is also read with points or spaces between thousands and a decimal comma. A date with a foreign month may come back in numbers, `31.12.` with a year, and `wahr` in capitals.

Our first try also read the file's own text that way. A typed `1.500` over `1500` would then have been dropped.

`5 €` that a CSV file gives back as `5` is still an edit, since people take units off too.

**Test.** `sheets/german-spreadsheet-respells-more-texts` and `TestTexts`.

**Cost.** Not measured.
