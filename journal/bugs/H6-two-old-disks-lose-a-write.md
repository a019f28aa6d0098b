# H6: two nodes on old disks lost an acknowledged write

**Found by** the first pass of testing, a model. Three of five nodes held a write. Two came back on old disks while the third was down. The
cluster served the old value with status 200, and the write stayed lost.

**Cause.** A starting node took any three disks with data for witnesses. But a witness that has just started may be on an old disk too.

**Fix.** Only a node that has itself rejoined counts towards the three. With too few of those, every other node must answer.

**Test.** `hosts/two-old-disks-lose-a-write`, and `TestForgetfulMajorityRefuses`. That test used to demand that four of five nodes serve after a power
cut, which is this very bug as the nodes see it. It now demands that they refuse until the fifth is there, and then give the new value.

**Cost.** Availability. After a power cut, or whenever fewer than a majority are running, the cluster waits for all of its nodes. Five nodes used to start with
four. If a machine is gone for good, the operator starts its id on an empty folder. A cluster of three always behaved so.
