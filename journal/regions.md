# Regions: a log for each

## The problem

Every laptop downloaded, applied and kept everybody's work. Among 1,200 staff a morning cost 4.95 MB and 6.4 s of CPU at 24 million rows, and by arithmetic 25 times the bytes among 30,000. No tuning changes that slope.

## Two prototypes

Both were built on 10e8e05e, with the fleet's survey in 100 regions and names that were not proved. Most figures are one run on four cores of a busy machine.

| | [a log for each region](regions-many-logs.patch) | [one log, with thin laptops](regions-one-log.patch) |
| --- | --- | --- |
| a region's laptop runs | the ordinary code | a second sync protocol |
| 100 syncs behind: download; CPU; written | 506 KB; 0.6 s; 13 MB | 431 KB; 0.22 to 0.26 s; 7 MB |
| with no office machine on | a region saves, merges and reviews | it only saves |
| CPU for a backlog at the centre | 37 ms with no holds, and 95 to 144 with one in twenty held | 23 ms to land it, and 24 to cut slices |
| backlogs a second there | 10 to 32 | 80, for the whole country |
| the whole lags 10,000 syncs by, by arithmetic | 5 to 16 minutes | 65 s |
| stories that ended as on full copies | 26 of 38 | 32 of 38 |
| random histories that did | 24 of 24 | 80 of 80 |
| lines, estimated | 6,200 | 14,500 |

The first was chosen. It is better for the person who waits, since saving and merging scale out, and its logic lies in one package. Its weaknesses are the lag, and that work is judged twice.

In the second prototype, a merge on a stick over the thin laptop's poorer history made two writes one, and lost a count. The first prototype had four faults: one stuck row stopped its region, a deletion of a row that had left was lost, another region's cell leaked through the resolutions, and a batch of 10,000 syncs never finished.

## What the product does otherwise

| choice | the prototype | the product, and why |
| --- | --- | --- |
| what the whole merges | each region's head, as one backlog | Each sync in turn. Rules then count each sync's rows, and what waits has one author. The prototype put two authors on one branch, and applied no rule at all. |
| the merges of a region's lander | merged like any work | They follow their syncs and bring nothing (field 162). So a stale deletion of a row that has left simply follows the row, where the region's merge would have hidden it. |
| a key that another region has | looked up in the whole's head, and remembered for the round | Looked up at the commit's basis, and recorded in the lifted commit (field 163). Any later judge or review sees it, and a key that is corrected in the same sync lands. |
| lifting a merge | copied its edits, or else built the whole's tables | It records the region's own difference, and borrows as any merge does. Tables are built only for a change of definitions. |
| a receipt | an extra commit on the round's last image | The image of the whole's merge. Every lowered commit then follows from the whole's history, so two exchanges write the same ones. |
| a lowered hold | the held work's tables, with the hold's edits | Exactly the region's part, as for every other commit. One rule replaces a special case. |
| a change of definitions | cut all regions afresh | Converts the region's own rows, unless keys or chains have changed. |
| a table's chains | the first foreign key | All of them, with rings. A region's part then keeps every foreign key. |
| others' additions to a shared counter | a new number, so the next addition waited | Recorded as an addition, if all the work behind it only added. |

## What failed on the way

- **Putting the regions' own commits in the whole's log** would keep their hashes and signatures. It was dropped by argument. A region's commits would have none of the whole's as ancestors, so each merge would search all of history for what "ours" did.
- **The hold of a full copy's work first went down as two plain commits.** In 2 of 24 random days a region then held a count that full copies merged, since the hold looked like somebody's write. It now goes down as a hold, without a review branch.
- **The additions of other regions first had no row marks,** and so matched no row. All stories with a shared counter held it needlessly.
- **A large backlog may be merged in the other direction,** which takes its tables to keep every constraint. A lifted commit's need not, so such work is never reversed.

[Names](regions-signatures.md), [a region's curators](regions-curators.md) and [files and keys](regions-files-and-keys.md) have accounts of their own, and so do [the second judge's faults](regions-judged-twice.md) and [restores and moves](regions-restores.md). [A trial of five regions](regions-five-regions.md) followed. [Making the exchange quick](regions-exchange.md) changed what is said here of receipts and of two exchanges.

## How it is checked

`internal/regions` plays 26 stories and 24 random days both with regions and on full copies, and wants the same rows and held rows. In 24 more days, sites move and rounds are late, and each addition must count once. An exchange is also cut short, overtaken by another, and met by new work at each of its requests.
