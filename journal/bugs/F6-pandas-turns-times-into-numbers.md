# F6: pandas turned untouched times into numbers

**Found by** the tester of import and export, a model. The text `10:30` came back as milliseconds, and an integer of seconds a thousand times as large.

**Cause.** That of [F5](F5-german-spreadsheet-multiplies.md). The round trips in CI had turned pandas' dates off.

**Fix.** The import asks. See [the rule](../export-forms.md).

**Test.** `pandas-turns-untouched-times-into-numbers.sh` and `TestAProgramThatMisreadsAColumnChangesNothingUnasked`.

**Cost.** Recoding a whole column of text into digits takes `--verbatim`.
