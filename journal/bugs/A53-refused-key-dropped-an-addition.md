# A53: turning down a new key dropped a third person's addition

**It is open.** The fix below (1d5f79fe and 3efe9abd) was taken out. The model's exhaustive stories showed that it brought back an addition which an earlier answer had overruled, as in `survey; ann export; ann add site1; bob add site1; bob file move site1 3; bob import: all-theirs; ann merge bob: all-ours`. The model's demand for it (`cameBeforeNewKey`, in 8d9a2410) went with it. That demand also fired when the answer took the new key, so mend it before the next try.

The tester of field stories, a model, found it.

**How it showed.** Cy added 5 herons, Ann corrected the site's code, and Bob's stale edit waited. Taking it gave the old code and the old 10 herons.

**The cause.** Only a side that lacked the row had its earlier work merged in.

**The fix.** The commit that took the row from its key counts as its ending, and the row before it is merged into the one that is taken. A cell that both wrote gets no second question, since the conflict row showed both.

The first try told the losing side by its key. A child that follows its parent has another key on both sides, so seeded splits found answers that differed from their conflict rows, and were refused.

**Tests.** `refused-new-key-drops-a-landed-addition`, and the model.

**The cost.** None that was measured.
