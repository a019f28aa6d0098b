# Small joined files are joined again

## Problem

[Joining in the storm](storm-jobs.md) cuts the log into files of about 30 syncs. A history that is made of storms then has nothing larger, and the morning got worse than at e862b83:
90 requests in place of 50, and 4.6 MB in place of 4.3. On EDGE those bytes are 9 s.

## Options

| option | why not, or why |
| --- | --- |
| Larger jobs | The storm's laptops then read as many more packs one by one as the morning saves in files |
| A second counter in the manifest, so that a swap claims the wide file too | No race is possible, but the manifest and the records get a field each for a mere hint |
| Whoever sees enough small files after the last wide one | A wide file takes 5 to 10 s to appear, so in a dense storm several laptops would make it |
| A wide file for every 256 records | A record has from a third of a sync to five, so a file would have from 0.4 to 5 MB |
| **Groups that everyone can work out from one listing, each joined by the maker of its last file** | chosen |

Only the last was built. Groups start anew every 2,048 records, which keeps the listing short, and leaves up to three small files at each such place.
A group whose last maker is closed stays small. That costs only time, so nobody makes up for it.

The wide file is made from the packs, like any other. Making it from the small files would spare its maker about 110 reads, which is one for each sync of the storm, and would need a second way to sum up records.

[joined-files.md](joined-files.md) had turned tiers down, since a laptop that lacks only the end of a large file downloads all of it. Here the small files stay, and a reader takes whichever costs less.

## What it gave

This is one morning at scale 1 on the same history, whose 34 small files got 7 wide ones.

| | requests | received |
| --- | --- | --- |
| small files only | 84 | 4.60 MB |
| with wide ones | 70 | 4.39 MB |
| and a lander that lists half as often while it has seen nobody | 63 | 4.38 MB |

Of those 63, 18 are packs at the log's end that nobody has joined yet, which is luck and ranges from none to 32. The host stores about 4 KB more for each sync, until cleanup deletes the small files.

We first had the lonely lander list less often from its start. In the simulation it then left before it had seen the next tickets, and the lead changed hands three times in two seconds. It now waits for six listings.
