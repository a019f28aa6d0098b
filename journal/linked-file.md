# A linked file

## The problem

QGIS, R and dashboards could see a survey only through `export --all`. After 8 rows of 10 million had changed, that took 13 s and wrote over 600 MB. It also replaced the file under QGIS, with its styles.

| option | result |
| --- | --- |
| Speak PostgreSQL's protocol | Five clients sent 70 statements in a short trial. They used 25 catalogs, and 37 were syntax errors in SQLite. |
| Mirror to a real PostgreSQL | 8 changes took 14 ms and 600,000 took 20 s. It needs a server, and returns no edits. |
| One file, whose edits are found by comparing | 17 s for every sync. |
| One file, whose triggers log its edits | Chosen. The comparison remains for when the log can't be trusted. |

Those figures are from a prototype, which was also tried with QGIS. The comments in `files/linked` keep what that taught: never change the journal mode, end with a second write, and log the rows that `REPLACE` may remove.

## The file and the history are all the state

A file names its base commit, and a commit records which entries of the log it took. So a kill, a lock, a second import and another laptop are one case: read the file again, and leave out what is recorded.

| question | options | choice |
| --- | --- | --- |
| How does an entry name its row? | The prototype used the `fid`. A plain SQLite file can't have that column without breaking `INSERT ... VALUES`, and a rewritten table loses it. | By key. Triggers give a row without one its hidden key. |
| Old values or new? | With old ones, an earlier save is the table less the later entries. That is wrong once a program has rewritten the table. | New. The base has the old ones. |
| Which entries does a commit record? | The last alone doesn't show where two copies forked. All of them cost 8 bytes a row. | The last of each millisecond, since a copy is made between transactions. |
| Edits without entries? | Taking them again would undo the office's corrections. | A salted digest of each row. If a later file differs there, it may be a later save or a fork, so it clashes. |
| A part? | Checks of its own for keys that are taken outside it. | The part is the merge's base. The rest of the survey then counts as newer work. |
| A value that fits no type? | A conflict row can't hold it. Refusing the file blocks other rows, and moving the row aside hides it. | The row stays in the file and in the next log. A refresh waits only if it would touch that row. |

## A script that reads and later writes

A script reads 5, a refresh writes Ben's 7, and the script writes 6. The log is the same as if somebody had seen the 7 and corrected it. So no rule can pass the one and stop the other. These options were reasoned through, and only the last was built.

| option | why not |
| --- | --- |
| Remember the old base while a `-wal` shows an editor | It covers QGIS, and no script. |
| Clash only when the old value itself comes back | It misses `n + 1`. |
| A version in each row | `UPDATE ... WHERE id = ?` doesn't carry it back. |
| The file's access time | A dashboard's read says nothing of the script's. |

So the file keeps a hash of each cell, row and key that a refresh replaced. An edit there has an unknown base, and the merge asks unless the sides agree. That covers a data frame which lacks a new row or still has a deleted one, and a child that is added under a key which has passed to another parent.

The price is a needless question when somebody knowingly corrects a colleague's correction. It is asked once for a cell, and `--reloaded` clears the record. Edits of new rows and of other cells pass. The record at first lasted 30 days, to spare questions, but a data frame that was kept for longer then won unasked. Now it has no clock. It takes 8 bytes for each cell that was ever replaced and each key that came or went, and at most twice that before it is merged. A copy without edits drops it, since no program has read that, and a hash of a small key would tell a contractor which row had left.

## Wrong guesses

- I took a row that is deleted and added under one key for that row, as the prototype did for cut and paste. A colleague's note on the weir then landed on the ford. The two must now be equal.
- A rewritten table was compared by key alone, so swapped keys passed for edits. The guard of other imports now makes such rows new. Their halves could at first be answered apart, which could leave the weir there twice.
- One copy's digests made its untouched sibling seem to take those edits back.
- A second intake listed the first one's births again. The commit then took a corrected key for a new row.
- Births that come from the log seemed to make the record of an import needless. But a row that gets another key before its first commit loses its ID, so two laptops that took one file doubled it. Keeping the ID would send the replaced key, which may be a person's number. So an intake that adds rows records an import, and the merge holds such twins as it does for any export.
- Deleting a row that a refresh had brought was in doubt only if the table also gained a key. `REPLACE` gains none, and neither does a cascade. Asking about every such deletion would stop the removal of a crew's duplicate, so a plain `DELETE` still passes.
- The tables that a part leaves out kept their rows in the merge's base. So a swap of two sites handed over their unseen owners, and a corrected key was refused for orphans that were only outside.
- A copy of the database's folder shared the files outside it. It took their edits, and left them on a commit that the original lacked.
- A clash first stopped the whole sync. Now the other work is saved first.
- A new column rebuilt its table, which takes 87 s of CPU for 10 million rows. It is now added in place. A rename still rebuilds.

## Figures

The table has 10 million rows and a compound key, in a GeoPackage of 600 MB. The machine's 32 cores were shared with other work.

| | on the clock | CPU |
| --- | --- | --- |
| making the file | 17 s | 17 s |
| a refresh of 8 rows | 19 ms, 20 ms | |
| a refresh of 600,000 scattered rows | 9.0 s at a load of 150, 18 s at 220 | about 5 s |
| a refresh of 600,000 new rows | 3.2 s, 7.0 s | about 3 s |
| a commit that adds a column | 50 ms | |
| a commit of 10 edits in the file | 40 ms | |
| a commit of 600,000 edits in the file | 32 to 51 s | up to 60 s |
| comparing every row | 14 s | 14 s |

`TABLETRAIL_LONG=1 go test -run - -bench Link ./internal/laptop/linking` times the refreshes and the large commit.

Switching the log's triggers off during a refresh was not timed by itself. A bulk edit in the file is read twice, by the commit and by the refresh, and is held in memory. Packing its rows took the peak from 1.3 GB to 1.0, and gained no time.
