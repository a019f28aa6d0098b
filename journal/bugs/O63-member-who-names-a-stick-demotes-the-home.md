# O63: a member who named a stick converted the real host, and made it a carrier

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** In a survey of 0.2.0, a member whose `origin` was the stick named that the home, and synced with the real host. Its rules then applied no more.
- **Cause.** Anybody may make a first naming, and a host that is taken for a carrier was converted with no curator. The message also suggested `origin`, whichever remote that was.
- **Fix.** While the home has not recorded its naming, a member converts an unnamed host with curators only as a crew in the field does: the host is a folder, and the home is a bucket or is out of reach. The message suggests no remote.
- **Tests.** `member-who-names-stick-converts-and-demotes-home`. `member-who-names-absent-stick-converts-home` is expected to fail.
- **Cost.** A member who upgrades early, and has the home's folder in reach, waits for a curator on the stick too.

**Open in 0.4.0.** If the real host is a folder, and the stick that he named is unplugged, he still converts the host. A first version refused that too, and so stopped a crew that upgrades in the field, which looks just the same (`TestUpgradeAsksWhichOfSeveralRemotesIsTheHome`).

## Since 0.5.0

It is mended. That crew is refused too, until a curator has converted the home.
