# D2: a fetch threw away rescued commits

- **Found by** the tester who followed others' leads, a model.
- **How it showed.** The sync after a recovery put back nothing.
- **Cause.** Each process saved its own list of lost refs over the stored one.
- **Fix.** It saves only what it has added to that list or taken from it.
- **Tests.** `fetch-forgets-rescued-work` and `fetch-forgets-second-rescue`.
- **Cost.** None.
