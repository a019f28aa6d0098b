# L16: a failed read turns an addition into a setting (open)

**Found by** the tester of the nodes' and the laptop's fixes, a model.

`ownsAdditions` takes any error for a copied folder, where only a missing file should mean that. The row then waits for review. No fix was tried.

**Test.** `laptop/failed-read-turns-an-addition-into-a-setting`, which is expected to fail.
