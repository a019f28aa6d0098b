# H40: a node whose copy of the log stalled waited for good

**Found by** the tester of the nodes' and the laptop's fixes, a model. A replaced node never joined, and logged nothing.

**Cause.** The limit of H29's fix ended at an answer's headers, and the body was read with none.

**Fix.** A call between nodes ends after 15 s in which no byte of its request or its answer has moved. That replaces the limit on the headers.

**Test.** `hosts/node-waits-for-good-on-a-stalled-log`.

**Cost.** A timer is reset at each read. That was not measured.
