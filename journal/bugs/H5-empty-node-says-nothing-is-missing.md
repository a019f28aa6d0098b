# H5: replacing bucket nodes as the manual says lost every object

**Found by** the first pass of testing, a model. The manual says to wait for `bodies_missing` 0 before the next node is replaced. A node on an
empty folder said 0 at once, so an operator with a slow link went on, and destroyed all three copies.

**Cause.** The figure started at zero, and was set only by the first repair pass. It also kept its last value on a node that was cut off.

**Fix.** The figure is at least 1 until a repair pass has looked, and each pass first makes sure that its catalog is current. If it can't, the figure
is at least 1 again. We thought of -1, and of leaving the line out. A script that waits while the figure is above 0 would take either for done.

**Test.** `hosts/replacing-nodes-by-the-book-loses-everything`.

**Cost.** Each node asks the leader for its index twice a second. That was not measured.
