# H14: a resumed check passed another host

- **Found by** the first pass of testing, a model.
- **How it showed.** `verify --remote` said `ok` of a damaged copy.
- **Cause.** Its list of sound files went by the remote's name.
- **Fix.** Going on from a check that was cut short is deleted. Every check reads every file.
- **Tests.** `resumed-check-passes-another-host` and `TestVerifyThatWasCutShortTrustsNothingThatItHadRead`.
- **Cost.** A check that is cut short downloads everything again.
