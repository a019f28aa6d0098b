# Regions: what the second judge gets wrong

A region's work is judged on its own host, and again in the whole survey. The two histories differ, and each difference was a way to stop work, lose it or show too much. All stories here are model-labelled.

## How the faults were looked for

Four runs of the program played 220 random turns each in five regions, two on a folder and two on `bucket serve --faults 0.02`. They had two exchanges under `--watch`, `kill -9`, moves, new columns, pulls, reverts, imports, reviews at both levels and cleanups, and two of them sticks. No region stuck, and every addition had landed or was held at the end. But a region's curator was asked about rows that "the office has deleted", which had only moved. That led to the first fault below. The others came from stories that were written against the code, and from a property.

## A merge in a region settles too much

| what happened | why |
| --- | --- |
| An addition, a new count and an edit were lost in silence. | Their site had moved. A pull or a review in the region showed that as a deletion, and the answer dropped them. |
| One file was in the tables twice, where full copies hold the second import. | The record of the office's import doesn't go down, so a pull or a stick merged both. |

The feared fault, that two equal writes of a count become one, did not occur in five stories by a pull and by a stick. A region's merge asks about equal counts as any other does.

| option | result |
| --- | --- |
| Take a pull for a lander's merge, and give the whole its sides in turn. | Dropped by argument. A side of a sync that the region has held or rejected would land. |
| Refuse such answers in a region. | Dropped by argument. Every review must be able to end, and a host is not trusted anyway. |
| **Make the merge again in the whole, from its parents' twins.** | Chosen. Changes to rows that have left go back in the twin, and wait. So does a table with a clash that the region never saw. It replaces a special case for stale deletions. |

It builds the whole's tables at two old commits for each such merge. That was not timed. A lander's merges need none of it.

## A sync that waits whole stops its region

All later work of a region builds on each sync, so none could land before it. That happened under `hold backlog`, when two curators disagreed, and would on any failure of a merge.

Such a sync now gets a split whose first commit puts everything back, and which main passes unmerged. Where its base is unknown, that commit has main's values. No clash is then left, so the split records a hold that takes a review by name. Under `hold backlog` the base is known, and a plain review asks what it would on full copies.

- A failed merge spoils its batch. So the batch begins again, sets that sync aside, and after a second failure does so without working out a base. After a third, only that region is left out.
- A commit whose records can't be translated goes up with its rows alone, and waits.
- Merging the first commit in the ordinary way was dropped by argument: main's value and the same value put back look like two equal counts.
- A merge that kills the process, as by taking all memory, stopped every exchange until [each got limits](regions-exchange.md#a-merge-that-never-ends).

## Leaks

The property marks cells, keys, messages, authors, files, sources and reviews' reasons by region. It plays 70 turns with clashing keys, and searches every decoded chunk on both hosts and four laptops. At first 10 of 40 days leaked. After the cures none of 100 did.

| leak | found by | cure |
| --- | --- | --- |
| A tangle's note showed "theirs" with the other region's children, since a twin lies over those. | the property | Such a note gets the region's own row, and only its own keys. |
| A hold's reasons named the other region's keys. | the property | Only the region's rows are listed, and only reasons of kinds that name no row. |
| A site's key was taken from another region, and held. A second hold above it brought all that site's rows. | a story | The image of a region's own hold leaves out rows that come from outside. |
| A move that was held put the site in the history of the region that it never reached. | a story | A full copy's commit that main has only merged brings no rows in. They come with the merge. |

Hiding every commit that brings rows in would fail where main simply moves on to that commit. Hiding those whose rows the newest head lacks would let two exchanges write different images. The price of the chosen rule is that a merged move has no author in its new region.

A move that a later commit of the same sync took back still showed those rows, since main went through both commits. The home's log records which commits have been main's head, and only those now bring rows in.

That cure had a fault of its own, which no random day showed, since they compared the regions only at the end. A pull in the middle of such a sync was hidden behind its first parent. The next image then lacked the region's own head, and an addition of 10 was there twice until the next exchange. A commit is now hidden only behind an image that has all that the region's main may have, and long runs compare a region after every exchange. A review of the region's own work is never hidden, so a move that is made before it and taken back after it, in one sync, still shows.

| later leak | cure |
| --- | --- |
| The message of a first invitation named its person in every region. | No change of the members takes its message down. |
| A decision named somebody of another region, who had used that key for a while. | It has only names that the region's log has already. |
| A region saved plain values after their column had been made private. | The sync that lands that change exchanges with all regions, and fails if it can't. Sealing them on the way up was dropped: the region's own history would still have them. |
| A region counts only the revoked keys that it lists, and so went on sealing to a key that had ended. | A row of the group now says that it has. A count would be wrong after two revocations that cross. |

## A key that is in use outside the region

A twin lies over the whole's rows at its basis. So a new row under such a key looks like a plain edit of the other row, and `--accept` replaced that, with all its children. A region's curator who kept a row that had left did the same with old values: a count of 110 in the south would have become 11.

| option | result |
| --- | --- |
| Take the other row out of the merge's base, so that it is an ordinary clash. | Dropped by argument. Its children would have to leave both base and twin, and any reader that missed this would delete them. |
| Give the new row a free key in the twin. | Dropped by argument. Every later twin would need the same map of keys. |
| **Record the keys, and refuse any merge that overwrites them.** | Chosen. A curator accepts the rows in their region and changes the keys in the same sync, which already landed. |

That was not enough. A colleague's late edit of the new row, after its rejection, was an ordinary conflict row, and `theirs` put that row in the other's place. So no answer in a review may now replace a row by one of another region. And where a region's merge brings back a row that has left, its twin gets the retrial's result instead, which made that count 111.

## Refusals

One hook in `repo.Options` sees each saved edit and each commit, so SQL, imports, reverts and the page need no word about regions. A linked file asks it early, or its edits would stop every sync. The default for the region's column is asked of the same hook. Filling empty cells afterwards was dropped, since `NOT NULL` would refuse first.

The first version refused any edit of a row in no region. One bad commit on a host then stopped the colleagues' work under that site, so only the edit that puts a row there is refused.
