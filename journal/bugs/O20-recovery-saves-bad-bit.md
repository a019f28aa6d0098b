# O20: a recovery saved a bad bit for good

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A commit that nobody made stopped every review, and a bad bit in a name gave a second tag.
- **Cause.** Files that had failed their checksum were read, and a pack in the plain layout had none of its own.
- **Fix.** Such a pack now has a checksum. No record is believed from an index file whose name is listed with another checksum. A commit that no record names is rescued only if it can be rebuilt. `remote recover` drops a review branch that nobody can build, such as one that 0.3.0 saved.
- **Tests.** `recovery-saves-the-bad-bit-for-good`, `recovery-believes-damaged-index` and `unbuildable-review-cant-be-dropped`.
- **Cost.** Four bytes in each plain pack, and one more compressor. Not measured.

## A second look

The tester of the fixes of moves and recovery, a model, found that a plain pack of an earlier format, which has no checksum, could still give a commit that nobody made. A recovery now passes over such a commit if the laptop saw its original on the host: one with the same parents and tables, and the same author or time, that no surviving pack has. The test is `recovery-invents-commit-from-old-pack`.

Equal parents and tables alone would not do, since two people may each add 5 to one count. If the recovering laptop never fetched the original, the garbled commit is all that is left of that work, and it waits.

We tried to show that case with a script, by turning bits of a sync that the recovering laptop had not fetched. No try gave such a commit, so it has no test.
