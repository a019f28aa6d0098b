# O20: a recovery saved a bad bit for good

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A commit that nobody made stopped every review, and a bad bit in a name gave a second tag.
- **Cause.** Files that had failed their checksum were read, and a pack in the plain layout had none of its own.
- **Fix.** Such a pack now has a checksum. No record is believed from an index file whose name is listed with another checksum. A commit that no record names is rescued only if it can be rebuilt.
- **Tests.** `recovery-saves-the-bad-bit-for-good` and `recovery-believes-damaged-index`.
- **Cost.** Four bytes in each plain pack, and one more compressor. Not measured.

Two things remain. A plain pack of an earlier format has no checksum, so a bad bit in its message can still give a commit that waits, and that can be rejected. And a host on which an earlier release saved an unbuildable branch has no way to turn it down.
