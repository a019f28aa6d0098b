# I27: three commands that only look converted a copy of an earlier release

It was a known issue of 0.5.0. After `review --list`, `verify --remote` or the export of a query, the earlier release could not sync that copy.

Each saved what it had learnt. The check now saves nothing there. The list fetches into a second opening of the database, whose changes stay in memory.
The export's record can't be left out, since it keeps a query's results from being imported as edits. It is saved under a name that earlier releases keep and never read, and the format stays.

`listing-reviews-converts-an-old-copy.sh` shows it. Until the copy is converted, each list downloads again, and a listed branch needs a `fetch` before it can be read.
