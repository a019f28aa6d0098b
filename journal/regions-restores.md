# Regions: restores, moves and upkeep

## The problem

Each region is a host of its own, and the two logs name each other's commits. A move of the home left the regions behind, so that every exchange failed. `verify --remote` called a backup sound that lacked a region. And once the whole had lost a commit that a region named, that region stopped for good.

## One command for all

A full copy keeps a copy of each region for the exchange. So cleanup, checks, recovery and the move run the ordinary code on each of those, and have no logic of their own.

| choice | why |
| --- | --- |
| The regions move before the whole. | A move that is cut short is then simply made again. The other order needs the old address once the laptop no longer calls that its home. |
| A copy follows its host to a new address. | It was first thrown away and cloned again. After a restore at another address it then had nothing to put back, and each region needed a recovery on one of its own laptops. |
| Another address of the home counts for the regions without a command. | It counts only while a region's first address lies under the whole's, so a region that has moved alone is not reopened. |
| An emptied region is never made again unasked. | Its laptops would find another survey there, and their unsent work would have no way in. |

One run each, on a folder, at a load of 60:

| | 2 regions, 1,000 rows | 100 regions, 1 million rows |
| --- | --- | --- |
| `gc --remote` | 0.05 s | 0.8 s |
| `verify --remote` | 0.1 s | 1.4 s |
| `remote recover` | 0.2 s | 2.3 s |
| `remote home` | 0.4 s | 9.1 s |

## The whole has lost what a region has

The region's own work must land again. It lies on images of lost commits, so those need twins too.

| option | result |
| --- | --- |
| Land the lost images as work. | Dropped by argument. A lost move would delete its rows, and each region would bring its own copy of an addition to a shared row. |
| Pass over them. | Dropped by argument. They may be the last copy of an office's edits, which would vanish from the region without a word. |
| **Lift them with a wait.** | Chosen. The region's work lands around them, by the code for any other wait. |

The lost commits may come back with any laptop, weeks later. The whole then has two twins of one original, with different hashes, since their parents differ.

| option | result |
| --- | --- |
| Put the common work in the merge's base. | Not built. The merge would have to know regions, and also a region's part of a commit. |
| Revert one twin once both are there. | Dropped by argument. Two equal edits merge as one, so the revert would take back both. |
| **Record no additions in a twin that lies on a lost image.** | Chosen. Equal edits and new rows merge as one, and a count that both have changed clashes. It costs needless questions after a disaster, and about ten lines. |

A region that has lost its own work gets an image of each twin, under the same rule.

That was not enough. The region also gets the whole's other commits a second time, and their images need not be the same. A fresh seed counted an office's addition twice when the old images came back. Making stand-ins of all images on top of one cured that, but not where only images were lost, since additions to shared rows come down in parts that depend on the exchange. So the rule is in the merge: if each side has images that the other lacks, the rows that theirs added to have no base.

The property restores one host in each of 40 random days, goes on from a laptop that lacks what was lost, and then brings the others back. With the additions left in, 10 of the 20 days that restore the whole fail, and so do two stories. With the rule all 40 pass.

## What is left to people

A region whose first commit names a lost version has no basis to lift anything on. It would need a second root in its log. That takes a backup from before the region was made, and the loss of every full copy since.
