# T61: `verify --merges` listed no old merge that a person had made

**Found by** the tester of the operator's tools, a model.

**How it showed.** It said `ok` after a pull of 0.5.0 had made two counts one, and after a review had lost landed work.

**Cause.** Only the merges of syncs were made again, since only those need no signature.

**Fix.** Every earlier merge but a rejection is made again, with the answers that its commit records, as an open one is at the upgrade. It is listed if a question remains or its tables differ.

**Tests.** `verify-lists-no-old-merge-that-a-pull-made`, `verify-lists-no-old-review-that-lost-work`, and `verify-lists-no-old-merge-that-stands` against false alarms.

**Cost.** The time to make them again. A merge with edits by hand is always listed, since nothing tells those from a loss.
