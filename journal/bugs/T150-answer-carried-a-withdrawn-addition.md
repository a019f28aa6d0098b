# T150: an answer carried a withdrawn addition

**Found by** the tester of the operator's tools, a model. It is B80, but the curator withdraws the held +5 with `revert`. Ben had kept his count in a pull, and it landed with the +5 in it, unasked.

**Cause.** A curator's withdrawal met only a merge that somebody had asked for by name. B80's rule for answers was applied to rejections alone.

**Fix.** A withdrawal of somebody else's rows now also meets an answer that may keep one of their cells, by the same `mayKeep` (`markIfWithdrawn` in `dispute/reverts.go`).

**Test.** `answer-carries-a-withdrawn-addition`. Eight nearby stories end as they do after a rejection: a `COUNTER` or an `INTEGER`, either answer, and a clash in that row or another.

**Cost.** A question in that story. A merge with answers also looks for the other side's reverts. That was not timed.
