# F7: one typed date flipped the untouched ones

**Found by** the tester of import and export, a model. A spreadsheet wrote `3/4/2026`, somebody typed `13/03/2026`, and all the others swapped day and month.

**Cause.** The order was settled without a look at the exported dates.

**Fix.** If the order was guessed, and no date that could swap is unchanged, the import asks. See [the rule](../export-forms.md).

**Test.** `one-typed-date-flips-the-untouched-ones.sh`.

**Cost.** None.
