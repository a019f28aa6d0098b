# U3: three more respellings were taken for edits

**Found by** the tester who kept a real survey, a model. 123456789 came back as `1.23E+08`, latitudes with four decimals, and `20260501T100000` in ISO's long form.

**Cause.** Short scientific numbers were refused only from `E+11` on, a real needed nine digits to count as untouched, and the compact form was not known.

**Fix.** A whole number is refused if the export shows that its digits were lost, or can't show that they weren't. A whole column that has lost its digits or its times of day is refused (`internal/files/shortened.go`). That compares sets of values, since rows without a key may no longer pair up. The compact forms are read.
The first try also refused numbers of 16 digits that LibreOffice saves with 15, which were already kept.

**What the first fix missed.** The tester of these fixes, a model, let LibreOffice round 12.5 to 13, where we expected 12. A half may now go either way.

**Test.** `sheets/shown-halves-round-untouched-reals`, `season/scientific-form-rounds-untouched-integer`, `season/shown-decimals-round-untouched-reals`, `season/compact-time-respelled-by-readr` and `TestAColumnThatWasCutShortIsRefused`.

**Cost.** Rounding a whole column on purpose needs `--verbatim`. The time was not measured.
