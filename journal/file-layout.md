# One layout for whole files, their parts and their coordinates

`link` brought a second kind of whole file beside `export --all`, and each had its own way to say which row is which. A contractor could not be given one watershed, and UTM coordinates were refused. [linked-file.md](linked-file.md) has the log and the refresh.

## An export of all is a linked file that nobody refreshes

The triggers that noted moved keys are gone. I expected to delete the import by labels too. It stays, for the files of 0.4.0 and for `--reveal`, whose cells are not the stored ones. The trigger that scatters a plain file's keys stays as well. Scripts write `INSERT INTO samples VALUES (…)`, so that file can have no `fid`, and its key must remain the rowid.

The old tests found a wrong value in the new log at once. It took a row that was deleted and typed again for the same row, so Ben's note on the weir landed on the ford. That rule dated from before rows had marks.

The change has costs. SQLite can't drop a column that the triggers name. One table can't be exported into such a file, which has one base.

## The speed of imports

At first an import compared every row, and held each edited one in memory. These are seconds of CPU and peak memory for `import --all` of 100,000 sites and 2 million samples, on a busy machine.

| edits | labelled file | log, at first | now |
| --- | --- | --- | --- |
| one site | 0.36 s | 2.6 s | 0.25 s |
| one sample | 3.8 s | 3.0 s | 0.28 s |
| a million samples | 7.1 s, 197 MB | 29 s, 1,171 MB | 14 to 15 s, 240 MB |

With all of 400,000 rows edited, a dry run took 3.4 to 4.1 s of CPU, against 2.3 to 2.5 s at 7b87ae2c, in three runs each. The profile is flat: each row is read from the log, read again from the table, and merged. Reusing the buffers of each row's encoding gave 3.6 to 3.8 s, which is within the noise, so it was dropped. Leaving out the second reading would miss edits that have no entry.

The first two gain from a sum of each page of rows, so that only changed pages are compared. The labelled file had one for each table. Trusting the log would be quicker still, but would miss an edit that was made with the triggers off. A file that has been refreshed, vacuumed or converted is still compared whole.

The third gains from writing plain edits straight into the tree. My first version left a row's earlier edits there when a later one changed its key. A short log and a long one then gave it different IDs, although one grows into the other. Deleted and moved rows are still held in memory. Of the time that remains, a quarter replays the log, a sixth compares the table, and a third finds the differences between trees, which the counts and the merge each do again.

## A part is a pure function of a commit

A part may come back to any laptop, which must know what it held.

| option | why not |
| --- | --- |
| List the keys in the file | A program that rewrites tables may lose the list, and it doubles the keys. |
| Run the condition as a query | A subquery can read the clock or the history, so two laptops may disagree, and a row that the file never had would look deleted. |
| Evaluate it as a `CHECK` is | Chosen. A second condition on descendants does most of what a subquery would. |

Only the last was built. The cut starts from the matching rows and follows indexes, so a refresh costs the size of the part, and not that of the change.

A view that needs our own functions is stored as rows in a whole file. In a part those rows would come from the whole database, so it is left out.

A deletion that reached outside was at first a conflict row. But `resolve --theirs` is the usual answer to a linked file's clashes, and there it could take rows that the contractor never saw. Refusing the whole file would hold up a week's work for one row. So only that deletion is refused.

## Coordinates

A geometry's header has the number of its system, so no schema had to change. Files number their systems freely, and the import writes the EPSG code in that place. GDAL 3.6 and QGIS 3.22 and 3.44 recognised EPSG:26912 from the code alone, with the definition `undefined`. So no list of systems ships, and only the UTM zones of WGS 84 are spelled out.

## Keys in QGIS

A default style gives a new feature its key before it is saved. In 3.44 a duplicate policy gives a copy a new one. 3.22 ignored that and copied the key, until the style also called the field unique.

## The speed of exports

Half of an export is SQLite's own work, a third is binding values, and a seventh is reading the rows. The rows are now inserted on one core while the next are read on another. A new SQLite file is also no longer copied once it is written.

These are ratios to 0.4.0 for a million rows, as medians of five runs in turn. The machine had four times more work than cores, and runs of one program differed by a third and more. So they don't settle whether the goal of 1.1 is met, nor what each change gave.

| | before | now | now, in CPU time |
| --- | --- | --- | --- |
| one table to SQLite | 1.11 | 1.07 | 1.26 |
| one table to a GeoPackage | 1.17 | 1.06 | 1.14 |
| `--all` to SQLite | 1.01 | 0.90 | 1.00 |
| `--all` to a GeoPackage | 1.25 | 1.15 | 1.19 |

Pages of 16 KB gave no clear gain. A virtual table as the source of rows was not built, since the library allocates each text there too.
