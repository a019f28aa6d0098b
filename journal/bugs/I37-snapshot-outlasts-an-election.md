# I37: a large snapshot outlasted an election's timeout

**Found by** the project's own records.

**How it showed.** At a million objects a node of the stand-in host was silent for 2.2 s.

**Cause.** The state was encoded on the goroutine that also answers the other nodes.

**Fix.** That goroutine now takes a copy of the catalog's tree, in constant time, and another encodes it. The encoded bytes are still written on the first.

**Test.** `TestProposalsGoOnWhileASnapshotIsEncoded`. No cluster of a million objects was run again.

**Cost.** The tree's changed nodes are kept twice while a snapshot is encoded.
