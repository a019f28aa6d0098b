# G41: a curator's merge by hand from a stick was held

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** Carla ran `merge stick/main`, which had Mal's change to a locked table. Her own sync then held that change, and took it out of her tables.
- **Cause.** There were two. A merge of a remote's branch of the same name was recorded as a pull, which accepts nothing. And the stick's syncs went home first, each judged alone.
- **Fix.** A curator's `merge` from a carrier is no pull if it brings what a rule would hold. What a merge of hers brought, and her branch didn't have before, travels home inside it. `pull` and `sync` still accept nothing.
- **Tests.** `curators-merge-from-a-stick-is-held`, `curators-fast-forward-from-a-stick-is-held`.
- **Cost.** A clash of that work at home waits under her name. Time was not measured.

The first attempt changed only the carrying, and did nothing, since the merge still counted as a pull. The second took all the ancestors of her merge as accepted, which caused [G44](G44-curators-own-merge-held-the-crew.md), and was undone.
