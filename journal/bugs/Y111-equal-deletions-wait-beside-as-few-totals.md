# Y111: equal deletions wait beside as few totals

- **Found by** the developer of the fix for Y94, a model.
- **How it showed.** The office kept two totals in a table. Two people deleted the same two counts, and the second waited.
- **Cause.** The totals may be those counts' copies. One of them even has a deleted row's species and number.
- **Fix.** None, so it is open. Two cures were worked through, and not built. No rule about rows can do it: `SELECT species, iif(n = 10, 60, n) FROM counts WHERE visit = 'V1'` is an archive, and makes the same rows. A commit could record that its query took sums. But an office that sums up a year and then deletes its details runs the same statements, and a false count would stay in its totals unasked.
- **Tests.** `equal-deletions-wait-beside-as-few-totals`, which is expected to fail.
- **Cost.** A needless question. Nothing is lost.
