# R69. `ours` deleted a broken row after its table got another key

**Found by** the developer who mended [R55](R55-ours-never-ends-after-a-renumbering.md), a model, while trying its relatives. 0.3.0 has it too.

A row broke a `CHECK` in a review, and the curator gave its table another primary key. The conflict row then showed no side as having the row. `ours` deleted it, and said so.

**Cause.** A row was sought in a side by its key alone, which says nothing of the key that it has there.

**Fix.** If the side has another key, the row is sought by what its cells say of that key. In a review of several branches, a turn's conflict that can't follow its row to the new key stays as it is, since the turn still finds the row. That also lets the key be changed there while a cell is in conflict. A first try kept only the conflicts over constraints. The property test then showed `ours` refused, when it made a cell of a later branch ask again.

**Tests.** `ours-deletes-a-broken-row-after-a-new-primary-key`, three stories in `edits.story`, and `TestOursEndsAReviewAfterAnswersAndEditsInOneRow`.

**Cost.** One more look-up for each row that a side lacks. Not measured.
