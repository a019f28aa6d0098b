# M92: `resolve --theirs` is refused for a retyped row that has a new child

- **Found by** the tester of the fixes of the review and of an index's fold, a model.
- **Rank** 3
- **How it shows.** The office corrects a sample's note. In one commit Ben deletes that sample, types it in under another number, and adds a jar to it. The review has a `delete` and a `foreign_key` conflict row. `resolve --theirs` exits 1 with "another row has (site, id) = ('weir', 2) by now", although only Ben's own row has that key. It works if the children's table is called `vials`, and so does `resolve --theirs --table samples`. The same happens where the office gave the sample another key, which is M85's story with the sides swapped.
- **Promise.** P40, and bulk answers in P42.
- **Cause.** Read from the code and the control: conflict rows are answered in the order of their tables' names. The jar's answer (`enforce` in `conflict/constraints.go`) brings in its parent as a new row. The `delete` conflict then puts that same row, and `conflict/put_moved.go` (line 214) finds its key taken.
- **Script.** `merges/theirs-is-refused-for-a-retyped-row-with-a-child`
- **Likeliest cure.** In one statement, answer conflicts over rows before those over constraints. For separate statements, let `putRows` accept a row under the chosen key that equals the chosen side.
- **Builds.** No regression: 0.3.0 and 3d332976 have it.

**The fix.** The second of those cures, which covers both cases: a row that its child's answer has brought makes room for itself. The script shows it, and it costs nothing.
