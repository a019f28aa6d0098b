# O20: a recovery saved a bad bit for good

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A commit that nobody made stopped every review, and a bad bit in a name gave a second tag.
- **Cause.** Files that had failed their checksum were read, and a pack in the plain layout had none of its own.
- **Fix.** Such a pack now has a checksum. No record is believed from an index file whose name is listed with another checksum. A commit that no record names is rescued only if it can be rebuilt. `remote recover` drops a review branch that nobody can build, such as one that 0.3.0 saved.
- **Tests.** `recovery-saves-the-bad-bit-for-good`, `recovery-believes-damaged-index` and `unbuildable-review-cant-be-dropped`.
- **Cost.** Four bytes in each plain pack, and one more compressor. Not measured.

One thing remains. A plain pack of an earlier format has no checksum, so a bad bit in its message can still give a commit that waits, and that can be rejected.

## Still open

The tester of the fixes of moves and recovery, a model, found this. `recovery-invents-commit-from-old-pack` fails, and shows the case above.
