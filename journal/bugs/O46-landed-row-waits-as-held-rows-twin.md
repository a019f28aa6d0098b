# O46: after a restore, a landed row waited as the new name of a held one

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A new row was held twice, before and after a restore. A later row that looked like it was not put back, and showed in a delete conflict.
- **Cause.** Both sides had removed the held row, each by its own hold. The search for the commit that removed a row left out holds, so any like row was taken for its successor.
- **Fix.** That search includes the holds whose rows the side has not written again.
- **Tests.** `landed-row-waits-after-restore-as-a-held-rows-twin` and `TestWorkThatWasHeldTwiceCountsOnce`.
- **Cost.** The search reads those holds' edits too. That was not timed.
