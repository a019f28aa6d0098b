# T67: a curator's merge that was made again asked about no rule

**Found by** the tester of the operator's tools, a model.

**How it showed.** A member's edit of a frozen row landed with a merge that had been open at the upgrade.

**Cause.** The merge was made again in the mode that 0.5.0 had chosen.

**Fix.** `termsOfChoice` gives the mode and the facts of a merge by hand, both when it begins and when it is made again.

**Tests.** `reopened-merge-passes-a-frozen-row`.

**Cost.** None.
