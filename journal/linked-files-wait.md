# A linked file waits or clashes where it can't know

Five bugs had one root: the file went on by a guess. Each blunt cure had been tried once, and undone for the ordinary work that it stopped. They were put back, since a question costs less than a lost edit. Together they added 66 lines and deleted 360, before what is listed under older files.

| bug | the guess | now | cost |
| --- | --- | --- | --- |
| [I9](bugs/I9-unsaved-edit-of-a-deleted-row.md) | QGIS has no unsaved edit of a row that the refresh deletes. | That refresh waits while QGIS has the GeoPackage open. | The file is behind until the project is closed. Its edits still come in. `.ci/linked` now closes QGIS at the end of such a day. |
| [J65](bugs/J65-theirs-overwrites-an-outside-site.md) | Conflict rows can keep a part's new row apart from an outside one. | Its table waits until the row has a free key. | The table's other edits wait too, and `both` is no longer an answer. |
| [J66](bugs/I10-corrected-digits.md) | A cut time beside another edit is a program's. | It is a conflict row. | In `.ci/own-tools`, one for GDAL on a `.sqlite` file with microseconds. |
| [J67](bugs/J11-equal-addition.md) | A second list of equal counts is enough for a copy. | `ogr2ogr` copies the list of replaced cells, and the second list is gone. | Each refreshed count is asked about in such a copy. |
| [T80](bugs/T80-old-refreshes-noted-too-little.md) | 0.5.0 noted all that it replaced. | If it ever refreshed the file, edits clash until `link --reloaded`. | The edit in `edit-that-the-old-release-missed-stays-unsent` is now a conflict row, and `theirs` takes it. |

## Wrong turns

- The first message for J65 said to delete the new row if it was the survey's. A test followed that advice, and the deletion cascaded to the new visits. It now says to give the row the survey's values.
- The first cure of I9 held any file that was open with a write-ahead log. That would have kept a dashboard's `.sqlite` file behind for good, so it holds only a GeoPackage.

## Older files

The header's format is 3. The next refresh gives an older GeoPackage's list its feature ids and its entry. Under 0.6.0, an answer could join a part's new row to an outside one, and the code that doubted later edits is gone. So a file of format 2 with a joined row takes no more edits of that table, or references to it. That also stops one whose two rows were equal.

## What has no cure

A `.sqlite` file shows no sign of an editor, so I9 remains there. [G105](bugs/G105-private-real.md) remains, since the file equals one in which the shorter number was typed. Both are in the manual's limits.
