# T62: two unsent additions of 0.5.0 counted once

**Found by** the tester of the operator's tools, a model.

**How it showed.** Ana and Ben each ran `n = n + 1` on an `INTEGER` with 0.5.0, and synced after the upgrade. 10 became 11.

**Cause.** 0.5.0 recorded no such additions, and the merge took a missing record for a typed number.

**Fix.** Equal numbers clash if each side wrote the cell with a commit of its own, and one of those is from before format 6 (`counts/unrecorded.go`). My first version missed edits that 0.5.0 had left uncommitted, so the commit that takes those is marked.

**Tests.** The scripts `unsent-additions-of-the-old-release-*` and `uncommitted-additions-of-the-old-release-count-once`.

**Cost.** Equal typed corrections from before the upgrade are asked about, and `verify --merges` lists the old merges that had any. That was weighed against a lost count, and ends once the old work has landed. A merge of equal numbers now lists each side's commits in that table, and reads their rows only if one is old.
