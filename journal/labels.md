# A file says where it came from

This replaces the guesses of [spreadsheets.md](spreadsheets.md) and [rows-without-a-key.md](rows-without-a-key.md).

## The problem

An edited file can be merged only against the version that it began as, and only if each of its rows is known. Release 0.4.0 worked both out from the file's path and its likeness to the table. Each round of mending added cases, and five wrong values were still known. A row that is typed over and one that is replaced give the same bytes, so no rule could have ended that.

| option | result |
| --- | --- |
| Stop guessing, and add nothing | 18 of 163 fault scripts failed, most with a value silently overwritten. |
| A label in the file's properties | CSV has none, and it says nothing of single rows. |
| A column with a label in every row | Chosen. It survives sorting, filtering, renaming and mailing. Programs that read exports see one more column. |

A label names the commit, the table, the export and the row's rank. The rank is shorter than a key or an ID, and any laptop with the commit can look it up. A query's label also says how many rows were left out on either side, so a file that has lost a row still says which that was.

A file with no label does what its flags say. The one guard is that it may not overwrite another person's value or put back a corrected one without `--base`.

## Wrong guesses

- Labels were first in base 32. A script that replaced `10` by `11` all through a sheet damaged them, as a person would. They now have only consonants.
- I meant to put the column in every table of a whole SQLite file. That broke each `INSERT` without a list of columns. Tables with a key have triggers instead, which note changed keys and new rows. They first noted deletions, and only after a key had changed, so a row that was deleted and inserted again passed for an edit (S92). Noting insertions covers `REPLACE` too, which fires no trigger for what it deletes.
- I took a file at the same path for a later save of it. But every mailed `counts.xlsx` lands at the same path, and that silently picked a side. The import asks.
- I hoped to tell a spreadsheet's `7` for `007` from a person's by the rest of the column. It always asks now.
- The check for swapped keys was to go with the other guesses. A file without labels still needs it, and it only ever asks.

## An import that changes nothing

A file makes 111 into 666, which the table has already. That import left nothing to commit, so once somebody had put 111 back, the file made its edit again. The record of an edited export is now committed whether or not a cell changed. An untouched export and a repeat have no edits, and still leave nothing.

I took that for the whole mend, but it serves only the laptop that keeps the file's edits. Any other reads them from the commit's diff, which lacks each edit that agreed.

| on another laptop | |
| --- | --- |
| Commit the file's edits | It would send values that were corrected before the commit. |
| Drop each edit that the table had at that commit | It guesses, since a second copy or a later save may have made the edit anew. |
| Ask if such an edit has since been taken back | Chosen. It needs no new field. |

An edit that is imported and put back within one commit is in no version of the table, so another laptop made it again.

| what the commit says of it | |
| --- | --- |
| The places that the file edited | A new row's key is a value, and a large import would write a second tree. |
| How many edits there were | An edit by hand can make up the number. |
| That the table changed after the import | Any edit by hand would stop every later save. |
| That its diff hides some edit | Chosen. The working set keeps the edits until the commit, which sends one bit. Another laptop then asks about any edit that the table lacks. |

## Two saves on two laptops

Ana imports a save that made 111 into 666. Before they sync, Ben imports a later one that has 111 again. His file is byte for byte the untouched export. With further edits it is byte for byte a colleague's copy that edited other cells. So no rule can treat a later save and a second copy differently.

| option | result |
| --- | --- |
| Ask, as one laptop would | Built: [labels-later-save.patch](labels-later-save.patch). Each import recorded its time, and what the earlier one wrote clashed unless the later had it too. It caught every edit that was taken back. But one export that was mailed to two crews then always needed a curator, and an import without edits had to make a commit. |
| Merge them as two branches of one base | Chosen. Two crews' edits of different cells are ordinary work, and must not clash. Ben's import changed nothing and said so, and Ana's 666 stays. |

If Ben has synced first, his import asks. A linked file has a log that shows both steps, so there the edit clashes.

## Sources

A form server's download has every submission, with its slips, each night. Its base is the last download, which is no version of the table, since the office has corrected that. So no answer to `--base` was right from the third download on.

Each import of a source records how its download differed from the last, in its commit. I thought of recording digests, which are smaller. But a conflict row needs the base's value, a column that changes its type changes every digest, and a digest of an age hides nothing. The price of values is that a cell which is corrected before its commit is still sent. A commit is refused where a whole column has gone.

ODK Central and Kobo know a repeat's row only by its place. I first asked when the rows seemed to have moved up, but a nightly feed has nobody to ask. A row whose answers change is now a new row, so the office's work on the old one clashes. ODK's layout was read from its server's source. Kobo's has not been checked against a real download.

### What the record left open

| fault | rule | what lost |
| --- | --- | --- |
| Two laptops import one change, and one takes it back. That side equals the base again, so the other's import undid the deletion or correction. | The base is unknown where both sides' downloads wrote, so the sides clash there unless they agree. | Putting the downloaded row in the base needs no review, but a reverted import would then silently delete the other laptop's submissions. |
| A corrected row of a repeat moves up. `ours` had Cy twice and lost Di. | The rows that began or ended in one submission's repeats are one group in the merge. This also replaced the import's question about deleted rows. | I first meant to group them in the import. That misses the commoner order, where the correction is synced after the night's download. Following a row by its cells would be a guess. |
| A rejected sync left its record, so its submissions never came again. | A record loses the rows that a curator turned down. | I had taken a rejection for a decision on each submission. Dropping the whole record when only held rows were rejected would bring back rows that had landed and been deleted. |
| A member that every object of the JSON left out kept its cells. | The record lists the members that the source's JSON has had, and a missing one is empty. | Emptying every missing heading would erase the columns that only the server's CSV has. |
| That rule emptied a whole column when its question left the form. | If several rows would lose such a member, the import asks. | A note, which nobody reads at night. |
| Two laptops began one source with different downloads. Their merge gave the table a third ID, so the source began again, and deleted rows came back. | A record counts the times that its source has begun. All records of the last round add up. Beginning again among rows is asked about. | I took it that one record hid the other. In fact both were lost. |
| Such a table was found by its name. Once it was renamed, a repeat was passed over as dropped, and a real drop of the form's table was asked about. | The table is followed through the history, as `log` follows it, to the IDs that it has had. | Asking for repeats too would stop every night after a drop. Matching column IDs would take a copy for the table. |
| `--same-as none` answered three questions, and emptied members that no question had named. | Each question, and each member, has an answer of its own. | Wording the one answer more widely, which still hid what it would empty. |

The losing options were reasoned through, and not built. A record now also has the old version of each changed row. So records add up cell by cell, as the merge does, in whichever order two laptops' commits come.

## Size and speed

The guesses' removal took `internal/files` from 20,566 lines to 18,021, without tests. Sources, repeats, wider types and the [new readings](readings.md) brought it back to about 20,200.

These times are for 400,000 rows of six short columns, where a seventh weighs most. Each is the best of five or nine runs on four cores of a busy machine, where the shortest vary by a third. The exports take more CPU time than before, apart from those with `--plain`.

| | 0.4.0, seconds | now | ratio |
| --- | --- | --- | --- |
| import into a new table | 0.40 | 0.41 | 1.04 |
| import of an edited export | 0.35 | 0.38 | 1.07 |
| the same without a key | 2.37 | 0.42 | 0.18 |
| import of a plain file with `--update` | 0.43 | 0.40 | 0.93 |
| export to CSV | 0.095 | 0.095 | 1.00 |
| to JSON Lines | 0.083 | 0.081 | 0.98 |
| to xlsx | 0.81 | 0.52 | 0.65 |
| to Parquet | 0.41 | 0.34 | 0.84 |
| to GeoPackage | 0.61 | 0.70 | 1.15 |
| one table to SQLite | 0.47 | 0.61 | 1.29 |
| a query of half the rows to CSV | 0.42 | 0.59 | 1.40 |

The label at first made a workbook 1.6 times slower and Parquet 1.3. The sheet is now compressed on several cores, and Parquet's writer takes rows in batches. Reading the rows ahead on another core gained nothing, and was dropped. SQLite files and queries miss the goal of a tenth: the first binds one more text for each row, and the second must find each of its rows in the table.
