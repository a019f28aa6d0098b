# H20: revoking after a restore condemned work that had landed

- **Found by** the first pass of testers, each a model.
- **How it showed.** Everybody's lost work waited, or landed with false warnings.
- **Cause.** It was judged by today's members.
- **Fix.** A merge into `main` at home, signed by a member who is still admitted, proves that the work under it had landed. That work is judged without the revocations which the merge's first parent lacks. If the revoked person had landed last, there is no such merge, so the laptop that puts the work back signs one.
- **Tests.** `revoking-after-restore-holds-everyones-work`, `revoking-after-restore-draws-warnings`, `revoked-after-restore-had-landed-last`.
- **Cost.** An admitted member with a changed program can bring a revoked person's work to `main` with no warning. The log then has her signed merge above it.
