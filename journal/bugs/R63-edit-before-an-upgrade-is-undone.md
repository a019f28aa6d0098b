# R63. `ours` undid an edit from before an upgrade in silence

**Found by** the tester of the fixes of answers, a model.

A curator took 5 off a count in a review that 0.3.0 had open. After the upgrade, `ours` for a `CHECK` took that back and didn't say so.

**Cause.** Such a merge has no list of edits, so any cell may be one. Several places asked only whether an edit was listed.

**Fix.** It counts as edited from when it is loaded. The addition is then kept, and any other edit that `ours` undoes is named.

**Test.** `ours-undoes-an-edit-made-before-an-upgrade-in-silence`.

**Cost.** In such a merge, a cell that 0.3.0 answered may be named as an edit too. Time was not measured.
