# Y110: a kept edit counted twice in an archive that refers to its table

- **Found by** the developer of the fix for Y96, a model.
- **How it showed.** A site moved in two commits. Keeping a stale addition left it in both tables.
- **Cause.** In a child table, only a move in one commit counted.
- **Fix.** The rule for other tables holds here too, unless the key is one integer. Visit 1 may equal site 1 by chance, so there the tangle shows the row, and both sides keep it.
- **Tests.** `kept-edit-counts-twice-in-a-child-archive`, and `copies.story`.
- **Cost.** With an integer key, the curator removes the copy with SQL.
