# G13, G14, H7: honest work was called forged after a restore or a stick

- **Found by** the first pass of testers, each a model.
- **How it showed.** Laptops warned of the split of work that was put back, work waited for its name, `log` marked commits as unproved, and a recovery held rows that had landed.
- **Cause.** The audit wanted a split's parent in the same arrival. The lander passed a split only if its own process had made it. A signature was left out if a later one covered it, though that one could stay behind. The log took a rejoining for somebody's work. Rescued moves were judged again.
- **Fix.** The audit asks whether the parent was new to the `main` that the lander merged into. The lander passes any split that only puts back rows of its own backlog, by the audit's test. Signatures are left out only on the way to `main` at home. The log passes over rejoinings. Rescued moves go back as judged, and a former home's syncs go first, under their own names.
- **Tests.** `put-back-clash-called-forged`, `restored-host-gives-false-forgery-warning`, `honest-work-called-forged-after-a-restore`, `restored-host-holds-honest-work`, `put-back-split-waits-as-forged`, `pushed-stick-called-forged`, `honest-work-called-forged-after-a-stick`, `honest-stick-work-is-marked-unproved`, `put-back-work-waits-as-forged`, `recovery-takes-back-landed-rows`, `moved-laptop-sends-others-work-as-own`.
- **Cost.** A push, and a sync with a carrier or of a side branch, sends a signature for every commit: 64 bytes that do not compress, and a hash. Not measured.
- **Not done.** Sending every signature everywhere is simpler, but would add that much to each commit of a clone.
