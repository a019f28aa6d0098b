# K8: a node on the disk of an earlier cluster replaced what the others had

**Found by** the tester of the core, and as O7 by the tester of the operator's tools, both models. A cluster was tried out and started afresh. One node came back
on a disk of the trial, whose log had the higher term, and the two sound nodes copied it.

**Cause.** A cluster had no identity, so any log of a node "1 of 3" would do.

**Fix.** Each disk gets a random mark. A cluster's identity is the marks of all the disks that founded it, and two disks belong together if they share one.
A new disk takes its witnesses' identity before it copies their log. An answer from a stranger counts as no answer, so nobody guesses which side is the real one.

These designs came first, and were dropped on paper:

| design | why not |
| --- | --- |
| an id in the log | A node of 0.3.0 drops it from its snapshots, and a follower that crashes before it has the entry looks like a stranger. |
| node 1 draws an id, and sends it with its fence | One lost message leaves a disk with data and no id, and the cluster can't start. |
| all clusters of 0.3.0 share one id | It leaves every cluster that exists without protection. |

A disk of 0.3.0 gets its mark at its first start, and the cluster has an identity once a starting node has heard all the marks. Until then two clusters of 0.3.0 can't be told apart, since their disks hold nothing to go by.

**Tests.** `core/disk-of-earlier-cluster-replaces-everything`, `operator/node-with-former-clusters-disk` and `TestDiskOfAnotherClusterIsRefused`.

**Cost.** A node's backup from before the upgrade is a stranger too, and that node must start on an empty folder.
