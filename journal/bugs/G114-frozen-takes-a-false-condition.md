# G114: `frozen` took a condition that is never true

- **Found by** the tester of the guards, a model.
- **How it showed.** `visits WHERE approved = 'true'` was taken, and froze nothing.
- **Cause.** A new condition didn't get the guard that a new `CHECK` gets.
- **Fix.** It gets that guard, whether it is set by `rule` or by SQL.
- **Tests.** `frozen-takes-a-condition-that-is-never-true`.
- **Cost.** None. A rule that was set before stays as it is.
