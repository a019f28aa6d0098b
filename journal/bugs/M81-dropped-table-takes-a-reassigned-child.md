# M81. A dropped table took along a child that had got another parent

**Found by** the merge's model, at the seeds 70058445 and 70082760.

**How it showed.** Samples refer to their sites by a `UNIQUE` code. Ana moved a sample to the ford and swapped the codes of the two sites, so that its reference read as before. Ben's drop of the samples then merged with no conflict row. A revert did the same.

**Cause.** A drop clashed if the other side had moved a parent's key, but not if it had passed on other values that the children refer to.

**Fix.** It also clashes if one parent has lost such values and another has gained them (`handsOnValues` in `definitions/families.go`). A parent that only gets an unused code is no clash.

**Tests.** `merges/dropped-table-takes-a-child-whose-parents-swapped-codes`, and the two stories in the model's `found.txt`.

**Cost.** The drop also clashes if no child refers to the swapped codes. It reads the other side's changes to the parents, which was not measured.
