# F5: a German spreadsheet multiplied untouched reals by a thousand

**Found by** the tester of import and export, a model. It read an export's `1.234` as 1234, and the import took that for an edit.

**Cause.** Any difference that `respell` did not know was an edit.

**Fix.** The import asks if a number was scaled so, and no number like it is unchanged. See [the rule](../export-forms.md).

**Test.** `german-spreadsheet-multiplies-untouched-reals.sh` and `TestAProgramThatMisreadsAColumnChangesNothingUnasked`.

**Cost.** Changing a column from kilograms to grams in an export takes `--verbatim`.
