# M17. `resolve --ours` never settled a `CHECK` on a cascading reference

**Found by** the first pass of testing, a model.

**How it showed.** A sample followed its site to the number 101, which its `CHECK` forbids. `ours` left the conflict row as it was.

**Cause.** An answer puts a reference under the key that its parent has by now, so it wrote 101 again.

**Fix.** Where putting the child changes nothing, its parent gets the key that the chosen side has, and the child follows it back. That goes on upwards, for a key that holds a reference.

**Tests.** `resolve-ours-never-settles-check-on-reference`, and "a child that can't follow its parent takes it back" in `merge/testdata/constraints.story`.

**Cost.** None is expected, and none was measured.

## What a second test found

**Found by** the tester of the fixes of answers, a model.

If another row had taken the parent's old key, `ours` put both back, and deleted the children that only theirs had. Making way put every child as ours has it, and ours lacks these. That came with the fix above.
Children now follow a parent that stays. They are put as ours has them only if there is no room for that. `ours-for-a-check-deletes-children-of-rows-that-stay` shows it.
