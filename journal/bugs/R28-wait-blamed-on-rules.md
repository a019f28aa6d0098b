# R28: a wait was blamed on rules in a survey that had none

- **Found by** the first pass of testing, a model.
- **How it showed.** A curator's sync was said to wait "under the survey's rules".
- **Cause.** That was said of any wait without conflict rows.
- **Fix.** The verdict says whether a rule holds any of the work.
- **Tests.** `decision-is-said-to-wait-for-rules-where-none-are-set`.
- **Cost.** A few bytes in such a record.
