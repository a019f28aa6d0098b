# C9: a test of search failed by chance on Windows

**Found by** a developer, a model, who repeated the tests under Wine. `TestASearchGivesWayAndCanBeCancelled` failed in one run of three.

**Cause.** A search gave way only once the clock was past its deadline. Windows's clock moves in steps, so with no patience at all it could still show the deadline itself.

**Fix.** The search gives way at the deadline too. The test is unchanged.

**Cost.** None.
