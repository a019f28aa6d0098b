# K2: a damaged laptop threw saved work out of the queue

- **Found by** the tester of the core, a model.
- **How it showed.** A laptop with one bad pack of its own set a colleague's entry aside and printed "up to date". No other laptop merged it, and `verify --remote` said `ok`.
- **Cause.** The store did not mark that damage as its own. But the deeper cause was that one laptop's verdict was final.
- **Fix.** The store marks it. A download that is missing or fails its checksum is made twice. An entry that is still set aside stays in the manifest. Every later sync tries to read it, and sends it again if it can. Until then no sync says "up to date" and `verify --remote` reports it. `remote recover` drops one that it can't read either, and names it.
- **Tests.** `damaged-lander-sets-saved-work-aside`, `TestEntryThatOneLanderNeverReadsIsLandedByTheNextSync` and `TestDamagedEntryIsToldUntilARecoveryGoesOnWithoutIt`.
- **Cost.** While an entry is really damaged, each sync downloads it twice and is not up to date, though all other work lands and arrives. Not timed.

We first meant to leave such an entry in the queue, and have each lander pass over it. But a laptop that waits for a lander could then wait as long as that one stays. And its owner, who needs no download, would have landed it with a record that names the damaged pack.
