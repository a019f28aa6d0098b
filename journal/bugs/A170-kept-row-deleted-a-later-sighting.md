# A170: keeping a row of a reverted sheet deleted another day's sighting

The tester of reverts, a model, found it.

**How it showed.** Ann reverted May's import while Bob corrected one of its rows. Cy entered that species and count in June. Keeping Bob's row deleted Cy's.

**The cause.** The try at [A112](A112-reimported-sheet-doubled-an-edited-row.md) let any later row that was nearly equal stand for a deleted one, whoever had written it.

**The fix.** That pairing is undone. A row that came in another commit than the deletion is another row.

**Tests.** `kept-row-of-a-reverted-sheet-deletes-another-days-sighting`.

**The cost.** A112 is open again.
