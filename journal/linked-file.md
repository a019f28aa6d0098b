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

The price is a needless question when somebody knowingly corrects a colleague's correction. It is asked once for a cell, and `--reloaded` clears the record. Edits of new rows and of other cells pass. The record at first lasted 30 days, to spare questions, but a data frame that was kept for longer then won unasked. Now it has no clock. It takes 8 bytes for each cell that was ever replaced and each key that came or went, and at most twice that before it is merged. A copy without edits drops it, since no program has read that.

## Two saves of one file

Ana imports a copy that has made a 1 a 6. Ben, who has not synced, imports a later save that has put the 1 back. His import changed nothing, so it was not recorded, and her 6 stayed. An import that only agreed with the tables left no record either, so the same copy could later undo a correction.

Now an intake is committed even if it changes no cell. Only a log in which no row was changed twice and none differs needs no record, so a script that writes the same values again makes no commit. A refresh no longer tries a merge to see whether it may drop edits: it waits for their record.

| what the merge does with two records of one log | |
| --- | --- |
| Let the longer log win | The other side's 6 may by then be a person's own word. |
| Record the places that the log wrote, as a download does | It is exact, but would share the key of a row that was typed by mistake and deleted again. |
| Clash if both are of one export | Separate copies on separate laptops are ordinary work. |
| Clash if they share an entry, or one has unlogged edits that the other may have had | Chosen. The base is unknown in all that either commit wrote in that table. |

So the later save's further edits are held too, as are those of two copies in which a program rewrote the same table. A file without a log still has the first fault, since a save that takes back its only edit equals an untouched copy. So does [an export](labels.md#two-saves-on-two-laptops).

## References, with foreign keys off

A script adds a visit at site 1, and then swaps sites 1 and 2. Having the visit follow would be right for that script, and wrong for one that renumbers the children first and the parents afterwards. Their logs are alike, so the visit clashes. Clashing at every key that passed would stop a swap with foreign keys on. So the order counts: a reference is in doubt only if a parent left its key after it was written.

Two more faults were found beside that one. A reference that a cascade had changed and the script had put back counted as unwritten, and so followed after all. And the children of a deleted site passed to the site that was given its number.

## A `DELETE` of a row that nobody saw

`DELETE ... WHERE id NOT IN (...)` also takes a row that a refresh brought after the script had read the table. Its entry is the same as if somebody had picked that row in QGIS. Asking only about recent rows, or when several go, is a guess that lets some through. I first let it pass, since the statement deletes the same rows in any shared database. But Ben's row was gone and nobody had seen it. Now it always asks, as for a replaced cell, and the code that told a sweep from a plain `DELETE` is gone. Removing a colleague's row takes one answer, or `--reloaded` first.

## Lost digits

pandas turns 9007199254740993 into 9007199254740992, and a person may type the same. That was left out in silence. If the cell comes back as a `REAL` in a rewritten table, or a time in GDAL's spelling, the program could not have kept the digits, so they stay and a note says so. Otherwise it is a conflict row. Having the row wait would leave no way to say that it was meant.

## Kills, and an edited header

`strace` killed 28 syncs at chosen system calls, with 3,002 edits in the file and 6,000 rows to refresh, in both journal modes. Four died while the intake read the file, and 17 with a journal or a WAL left beside it. In some runs the file was then edited again. The next sync made every one right, in the file and on another laptop.

Widening a part's condition in `trail_link` did make its import delete the rows that it had never had. The header now has a checksum of its base and its part. That stopped a slip, but not a forger, and I thought that nothing could vouch for a file. The base commit can: it has a random nonce, every laptop that can import the file has it, and the file has only its hash. So the checksum is keyed by that commit. The same key hides a salt for the hashes of replaced places.

Other programs leave copies of rows in unused bytes. So a part that they have written to is vacuumed when a row leaves it. Doing that at each deletion would rewrite a dashboard's file all day.

## Triggers that are switched off

Such an edit has no entry, and stayed in the file unnoticed. Comparing every row at each commit takes 14 s for 10 million. So the laptop notes the file's size and time after each refresh. If they have changed, it compares each table of up to 100,000 rows, and a larger one if the log is empty. In a larger table, an unlogged edit beside logged ones is still found only by `import --all`, or when a refresh would overwrite it.

## A week with the real programs

The seeded week first imitated QGIS by SQL that found each row by its cells. Real QGIS saves by `fid`, and that showed one more case. R deletes a row and adds it again with other values, so it is a new feature, while an edit of the old one is unsaved in QGIS. `commitChanges` then succeeds, and only the provider's error says that the edit went nowhere. Giving the new row the old `fid` would make that a conflict row, but a selection would then pass to another row. So the week demands that error, and types the edit again.

## Wrong guesses

- I took a row that is deleted and added under one key for that row, as the prototype did for cut and paste. A colleague's note on the weir then landed on the ford. The two must now be equal.
- A rewritten table was compared by key alone, so swapped keys passed for edits. The guard of other imports now makes such rows new. Their halves could at first be answered apart, which could leave the weir there twice.
- One copy's digests made its untouched sibling seem to take those edits back.
- A second intake listed the first one's births again. The commit then took a corrected key for a new row.
- Births that come from the log seemed to make the record of an import needless. But a row that gets another key before its first commit loses its ID, so two laptops that took one file doubled it. Keeping the ID would send the replaced key, which may be a person's number. So an intake that adds rows records an import, and the merge holds such twins as it does for any export.
- Deleting a row that a refresh had brought was in doubt only if the table also gained a key. `REPLACE` gains none, and neither does a cascade.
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
