# A208: a revert undid a colleague's typed COUNTER

The tester of field stories, a model, found it.

**How it showed.** Ann and Bob both corrected 10 to 3. The curator kept hers, and Bob's revert brought back the 10. So did the revert of the first of two resets to 0, and that of a typed number that had won against an addition.

**The cause.** A typed count leaves no record, so package `counts` infers it from the numbers, and can't where they fit. The search of package `dispute` reads what commits wrote, but skipped every `COUNTER`.

**The fix.** For a revert, that search reads counts too. It asks if landed work has set a count that looks untouched or only added to, or has added to one that is unchanged. Reviews are as they were.

**What failed.** The same rule for a revert that is merged later. Where the other side had added, `counts` already found the clash, and the second mark hid the row from the list of what waits. There the search now asks only about a count that nobody added to.

**Tests.** `revert-undoes-colleagues-typed-counter`, `TestRevertAsksAboutACountThatWasTypedAgain`, and two more cases in `TestRevertTakesAwayJustWhatItsCommitAdded`.

**The cost.** A revert reads the later commits in rows where it changes only counts, as it did for other columns. That was not timed. The new conflict rows show no base.
