# H38: after an upgrade node by node, only the last node had the identity

**Found by** the tester of the nodes' and the laptop's fixes, a model. A trial's disk in that node's place still replaced everything. As H39, a node that was replaced while that one was down was later called a stranger, which was a regression from K8's fix.

**Cause.** Only a starting node took an identity. We had thought that one disk with it was enough.

**Fix.** A starting node sends the identity with its fence, and a running node whose mark is in it takes it.

**Test.** `hosts/trial-disk-after-upgrade-node-by-node` and `hosts/replaced-node-is-called-a-stranger`.

**Cost.** None.
