# G54: after a restore, a revoked laptop's held work landed with the sync of whoever had the stick

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A revocation or a lock that the backup lacked reached the home in one entry with the work that it should have held.
- **Cause.** A sync put back what carriers tell of the home's `main` only if it had cargo too. After an ordinary move it never did.
- **Fix.** A sync first catches up whenever carriers tell of a `main` that the home lacked at the last fetch. A head that may not have landed, such as a rival's, goes first too if it has stricter rules, and is judged.
- **Tests.** `held-work-on-stick-lands-after-restore`, `lock-heard-on-stick-lands-with-its-row` and `stricter-rules-on-stick-come-with-their-row`.
- **Cost.** Such a sync reads the home's log before it saves. That was not timed.
