# O11: a resumed check passed a restored host

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** `verify --remote` said `ok` though a photo was missing.
- **Cause.** That of H14.
- **Fix.** Going on from a check that was cut short is deleted. Every check reads every file.
- **Tests.** `resumed-check-passes-restored-host`.
- **Cost.** As for H14.
