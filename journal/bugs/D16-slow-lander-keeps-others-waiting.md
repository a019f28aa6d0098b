# D16: a lander on a slow link kept a fast laptop waiting

- **Found by** a later tester of the operator's tools, a model.
- **How it showed.** The fast laptop was not up to date after 70 s, where it needed one.
- **Cause.** The lander went on saying that it merges, while it only downloaded.
- **Fix.** After 5 s of that it says that it doesn't, and hands over to a laptop that offers. Its downloads go on, so the first laptop to have the entry merges it.
- **Tests.** `slow-lander-keeps-fast-laptop-waiting`.
- **Cost.** While nobody has a large entry yet, the lead may change every 5 s. A lander that keeps getting small syncs to merge still stays for two minutes.
