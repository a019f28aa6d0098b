# O19: a damaged photo advised a recovery that mends nothing

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** `remote recover` said that none was needed.
- **Cause.** All damage on a host had one piece of advice.
- **Fix.** A damaged photo has an error of its own, `ErrFileDamaged`, which advises `verify --remote --repair`.
- **Tests.** `damaged-photo-advises-useless-recovery`.
- **Cost.** None.
