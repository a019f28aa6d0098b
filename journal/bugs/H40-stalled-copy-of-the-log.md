# H40: a node whose copy of the log stalls waits for good (open)

**Found by** the tester of the nodes' and the laptop's fixes, a model.

The limit of H29's fix ends at an answer's headers, and `peer/call.go` reads the body with none. A limit on the time without progress would mend it. No fix was tried.

**Test.** `hosts/node-waits-for-good-on-a-stalled-log`, which is expected to fail.
