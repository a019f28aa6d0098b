# When a table's rows can be merged at all

## The problem

Eleven of the 37 stories that still failed the [model](model.md) changed a table's definition beside other work. They doubled rows, gave a value to another row, overruled a decision, or refused `ours`.
Each earlier mend had added a sign that the rows were lost. Reading the stories together showed four assumptions that did not hold.

| assumption | what broke it |
| --- | --- |
| A commit shows every key that a table had. | A key that came and went in one commit, with rows moved under it. |
| An answer that takes a table whole leaves the record of moves right. | Two sides had added different rows under one key. A later edit of the loser's row went to the winner's. |
| A table can clash whole by itself unless its parents moved. | A deleted parent. The answer to the child's `foreign_key` conflict then looked rows up under a key that the table no longer had. |
| An answer finds a row in another version by its key and the moves. | A key that was deleted and used again. |

## The rules

- The moves are trusted only if a short list holds, which stands at the top of `merge/track.go`. Two facts are recorded for it when they happen: a table's `Rekeyed`, and a field in the commit that takes a table whole.
- A table that is taken whole is merged beside its parents and children only where no reference can mean two things. Each conflict records its family, so an answer no longer works that out from names.
- A dropped table stays, as a conflict, if the other side gave it children. Before, an answer copied it back as it had been, with references that no longer meant the same sites.
- `ours` is never refused. For a constraint, the rows in its way are put as ours has them. For any other conflict the tables hold ours already, or somebody has replaced it on purpose, so nothing changes.

## Options

| option | verdict |
| --- | --- |
| Any commit with another key makes its side lose track | Tried. A new key that was held or turned down stays in `main`'s history, so every stale laptop's work in that table clashed whole. Such commits now count only if the table's `Rekeyed` or identity has changed, or in a revert or a restore. |
| Take the family along whenever a parent was deleted | It had been taken back once, because two curators who decide alike clashed. The cause was elsewhere: two equal tables with a `COUNTER` always clashed. They no longer do if both sides only merged the same work. |
| Drop the group of untraced rows, and clash whole instead | Not built. After a table is dropped and loaded again, every stale laptop that added a child would lose all its work in both tables to `ours`. |
| Record an edit of a new key's column as a move | Not built. The side that changed the key made such edits before they were moves, and no commit has a place for them. |
| If `ours` is refused, turn the conflict into one over the whole family | Not built. `resolve --ours` would then drop work that had merged cleanly. |

## What found the faults

A sweep of 8,000 random stories, in which two edits in five changed a definition, found nothing in the code that had all these faults. They need three or four particular steps in order.

Two other ways worked. Nine stories that were written from the assumptions above found four failures of three kinds. And stories that had once failed were changed at random, by one to four steps: 6,000 of those gave six failures of three kinds.

The model's people never use SQL in an open merge. `TestOursEndsAMergeWhateverWasDoneInIt` does, and `ours` was refused in 22 of its first 300 seeds, after the model had stopped finding any.

After the rules were in place, about 70,000 more such variations found more than a dozen smaller faults, each a rule that had not been carried into another part. A split left the moves under a held key in force. A tangle went with the
dropped table under which it was listed. An accepted definition did not meet one that was turned down. A column came back to the wrong row when a key was both used again and moved. Their stories are in `found.txt`.

The search was not clean when it ended: the last run over all those stories gave three failures in about 6,000 variations. They were mended, and only variations of the stories about reused keys were played after that. Two others were left, and the README then listed what is still open.

In one of them a curator rejected a deletion, while another took a table whole that lacked the row. A rejection met only a side that had merged the rejected work, and this side had never seen it.
Taking a table whole now counts as a decision about every place in it, so whatever the rejected work wrote there is in dispute. Such a merge does not record that it asked about the rejection, since it asks about only part of it.
That mend was too narrow: an answer to a tangle could remove the row in the same way. Letting the rows that the rejected work added or removed meet such answers was too narrow as well. Of 1,200 variations of the two stories, 59 still failed, because a swap of two keys or a key that is used again looks like edits of cells.
So whatever the rejected work wrote in a row now meets any answer about that whole row, and those 59 pass.

The other had nothing to do with whole tables. A laptop edited its held new row, and merged a branch that had the hold and somebody else's row under that key, but no answer yet. The search for reused keys passed over holds,
so the two rows looked like one. The model noticed only because the table was later taken whole. A hold that removes a row of the base now counts as a deletion. Holds of other rows still don't, since two held inserts of one key
would then make that key look reused to everyone who has the row that landed.
