# M17. `resolve --ours` never settled a `CHECK` on a cascading reference

**Found by** the first pass of testing, a model.

**How it showed.** A sample followed its site to the number 101, which its `CHECK` forbids. `ours` left the conflict row as it was.

**Cause.** An answer puts a reference under the key that its parent has by now, so it wrote 101 again.

**Fix.** Where putting the child changes nothing, its parent gets the key that the chosen side has, and the child follows it back. That goes on upwards, for a key that holds a reference.

**Tests.** `resolve-ours-never-settles-check-on-reference`, and "a child that can't follow its parent takes it back" in `merge/testdata/constraints.story`.

**Cost.** None is expected, and none was measured.
