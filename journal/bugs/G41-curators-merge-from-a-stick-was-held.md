# G41: a curator's merge by hand from a stick was held

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** Carla ran `merge stick/main`, which had Mal's change to a locked table. Her own sync then held that change, and took it out of her tables.
- **Cause.** There were two. A merge of a remote's branch of the same name was recorded as a pull, which accepts nothing. And the stick's syncs went home first, each judged alone.
- **Fix.** A curator's `merge` from a carrier is no pull if it brings what a rule would hold. What she has so merged travels home inside that merge. `pull` and `sync` still accept nothing.
- **Tests.** `curators-merge-from-a-stick-is-held`, `curators-fast-forward-from-a-stick-is-held`.
- **Cost.** Such a merge applies the rules once more. Not measured.

The first attempt changed only the carrying, and did nothing, since the merge still counted as a pull.

If a later sync on the stick builds on the merged work and she has not merged it too, or if another laptop takes the stick home first, the change is held before her merge arrives. It then waits for a review, and nothing is lost.
