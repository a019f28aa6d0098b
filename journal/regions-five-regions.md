# Regions: a trial of five

## The trial

The program ran five regions on a folder, with proved names, eight laptops in regions and three full copies. It had two sites that kept moving, a transfer, a new column and index, a shared `COUNTER`, a private column and photos. Up to three `exchange --watch` were paused and killed at random, two of them on one copy, and that copy was put back on an old disk. Then a region's host was restored, then the whole's, and then the home moved, in 9 to 16 tries of which all but the last were killed. A ledger had each of about 235 edits that was called saved, and was held against every copy after each stage. Marked values were sought in every chunk of each region's host and laptops.

Kills, the old disk and the move lost nothing, and no mark strayed. Two of three runs went wrong after the region's restore.

## What it found

| what happened | why | the cure |
| --- | --- | --- |
| After a region's restore, the whole was asked to accept "changes that it has lost". They were its own: a move as the deletion of a site and 13 rows, and an old value of the shared count. | An exchange had gone on from what was left. The lost `main` came back and waited, and returning images were only sought under `main`, and only if the original had an image again. | An image whose original the whole's `main` has is never work. The lifter asks that itself, so the branch doesn't matter. |
| Plain additions to the shared count waited, in two runs of three. | The image of a merge records others' additions only if its parents merge cleanly. An edit that follows its row clashes with that row's move. | It records them for each table that has no clash. |

Four cases that had only been found by reading were then reproduced.

| the case | the cure |
| --- | --- |
| A sync moves a site into a region, reviews that region's work, and takes the move back. The region got the rows. So it did if the move was held. | See below. |
| A sync that had failed to tell a region of a private column, or was killed first, ended well when it was run again. The region went on saving plain values. | The laptop notes that it owes the regions a word before it sends, and each sync by hand tries until all have it. The time before that has no cure: a region's laptop reads only its own host, which is the same whether or not the whole has the change. |
| A region that was made during a move stayed on the old host, and went on saving there. | The move notes the regions that it began with. Once the old home is closed, it moves those that are listed besides. |
| The whole is restored to before a region was made. Every command said that all was well, and the manual's way back failed once an exchange had cloned the region. | `verify --regions` names it, and the way back works. An exchange still doesn't find it, since a bucket can only list all the regions' files. Nor could it take the work up, which has no basis in the whole. |

## Rows under a review

A commit that was never `main`'s head is hidden if it brings rows into a region. A review of the region's work can't be, since its image closes the region's branch.

| option | result |
| --- | --- |
| Refuse a review while a move is unsent. | Dropped by argument. The move may be in the review itself. |
| Leave out the rows that the first head with that commit lacks. | Dropped by argument. Nothing records that, so a later merge on top of the review would start from an image that lacks rows, and the region would lack them for good. |
| **Leave out all that enter, and mark the image.** | Chosen. Whatever lies on a marked image starts from the last exact one, as it does on a hidden commit. The rows arrive with the next head. |

## Two seeds that lose nothing

| seed | what happens |
| --- | --- |
| 5016 of the random days | One sync corrects a key whose deletion waits, and edits a row that a colleague has changed the key of or deleted. On full copies both tables wait whole. With regions only that row waits. The later turns then pick other rows. |
| 7034 of the backlogs | Under `hold backlog`, Ana adds to a count on top of Ben's addition, which the whole then holds. Her count still has his, so `add` is refused, and the curator must type the sum. |
