# W11: Sync by itself hid a refused key

**Found by** a tester of the page, a model. The bar said that it would sync once it was online. A home that hung kept a stick from being synced.

**Cause.** Nobody was told of the failure, and the page ignored a sync that was asked for during another.

**Fix.** The bar gives any failure other than a missing network. A sync that a person asks for stops one that nobody did. While the switch is on, the page no longer says that work waits for a sync, nor offers to cancel one.

**Test.** `internal/ui/e2e/unasked.test.js`. The changed sentences have no test.

**Cost.** None was measured.
