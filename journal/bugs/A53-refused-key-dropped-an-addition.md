# A53: turning down a new key dropped a third person's addition

- **Found by** the tester of field stories, a model.
- **How it showed.** Cy added 5 herons, Ann corrected the site's code, and Bob's stale edit waited. Taking it gave the old code and the old 10 herons. A80 is the same, with Cy's addition after the new code.
- **Cause.** One answer decided the key and every cell. The conflict row showed 15 against 10, but no side had both the old key and the addition.
- **Fix.** When `theirs` replaces a row to which ours gave a new key, each `COUNTER` that ours changed stays, and gets a conflict row that `add` can answer. The values are the conflict row's own. It is not asked if one person made all of our edits to the row, since the answer has then overruled just her. The first version asked there too, and five older stories showed that to be needless. Other cells go with the answer, as the row shows.
- **Tests.** `refused-new-key-drops-a-landed-addition`, `refused-new-key-drops-a-later-addition` and `refused-new-key-asks-about-its-count`. The first used to answer `theirs` to everything, and now adds up the counts.
- **Cost.** One more question for each such count.

The first fix (1d5f79fe and 3efe9abd) treated the commit that changed the key as the row's ending, and merged the row before it into the one that was taken. It was taken out, since it brought back an addition that an earlier answer had overruled: `survey; ann export; ann add site1; bob add site1; bob file move site1 3; bob import: all-theirs; ann merge bob: all-ours`. The model's demand for it (`cameBeforeNewKey`, in 8d9a2410) went with it.
