# A191: a sample came back without its jars

- **Found by** the tester of the merge, a model.
- **How it showed.** A site was kept after its deletion had been accepted. Cy's new sample came back, but not its jar.
- **Cause.** No commit had deleted the sample, so nothing told of its children.
- **Fix.** A child that comes back from an acceptance gets its own children from that too.
- **Tests.** `sample-comes-back-after-an-accepted-deletion-without-its-jars` and `site-kept-after-an-accepted-deletion-lacks-a-jar-deleted-by-hand`.
- **Cost.** None was seen.
