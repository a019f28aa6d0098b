# Y11: a crew's later sync held a finished review

- **Found by** the tester of a season's work, a model.
- **How it showed.** A branch grew between a curator's `review --accept` and her sync. All of her review then waited under a rule.
- **Cause.** The lander joined her review with the longer branch, and held all of that branch's rows again. A decided row is never put back.
- **Fix.** No rule holds a row again that her review took in, unless the later work has changed it. Other rows of the longer branch go on waiting, and her sync reports those.
- **Tests.** `crews-later-sync-holds-a-finished-review` and `finished-review-accepts-only-what-it-saw`.
- **Cost.** One more comparison of two commits in such a sync.
