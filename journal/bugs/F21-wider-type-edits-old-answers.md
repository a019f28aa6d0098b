# F21: a wider type made every old answer a server's edit

**Found by** the tester of import and export, a model. After `REAL` became `TEXT`, the office's correction and its deletion both clashed.

**Cause.** The last download's `2` had become `2.0`, so the server's `2` looked like an edit.

**Fix.** `spareCorrections` compares the two under the old type. See [the rule](../guessed-types.md).

**Test.** `wider-type-makes-every-old-answer-a-servers-edit.sh` and `TestAFeedGivesTheSameHoweverItIsCutIntoNights`.

**Cost.** None.
