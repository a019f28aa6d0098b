# A11: blame named whoever corrected a parent's key

The tester of the merge, a model, found it. One corrected site code made its corrector the author of every count at that site.

**The cause.** `Blame` traced one key, and a move looked like an insert.

**The fix.** It traces every key that the row has had, and takes at each commit the one with the row's ID. See [following the ID](../following-the-id.md).

**Test.** `merge/blame-names-whoever-corrected-a-parents-key`, and `TestWritersAreFollowedThroughCorrectedKeys`.

**The cost.** For a row that has moved, one more walk for each of its keys.
