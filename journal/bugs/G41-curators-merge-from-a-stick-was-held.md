# G41: a curator's merge by hand from a stick is held (open)

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** Carla ran `merge stick/main`, which had Mal's change to a locked table. Her own sync then held that change, and took it out of her tables.
- **Cause.** There were two. A merge of a remote's branch of the same name was recorded as a pull, which accepts nothing. And the stick's syncs went home first, each judged alone.
- **The fix that was undone.** A curator's `merge` from a carrier is no pull if it brings what a rule would hold. What she has so merged travels home inside that merge. `pull` and `sync` still accept nothing.
- **Tests.** `curators-merge-from-a-stick-is-held`, `curators-fast-forward-from-a-stick-is-held`.

The first attempt changed only the carrying, and did nothing, since the merge still counted as a pull.

That fix took all the ancestors of a curator's merge as accepted, and so sent a crew's separate syncs home as one, under her name ([G44](G44-curators-own-merge-held-the-crew.md)). That was worse than this bug, which only makes the change wait for a review, so we undid it. A new fix must leave out what her first parent already had.
