# Commits carry their edits

## Problem

Random UUID keys scatter a backlog of 600 row changes over about 150 leaves. The design research measured 1.1 MB of chunks for it, against 9.5 KB of
row edits, and modelled that no push protocol gets whole chunks under minutes. Our own baseline agreed: see [baseline.md](baseline.md).
So trees must be rebuilt from edits. The question was where the edits live.

## Options

| option | for | against |
| --- | --- | --- |
| Edits as an encoding of packs, as git has deltas (the original design) | commit hashes don't depend on them; a bad encoding can be replaced | a laptop needs a second, growing map from commit to recipe; cleanup, `verify` and the store need to know about it; a pack's reader and writer each need their own notion of "what a commit needs" |
| **Edits as trees that the commit refers to, and the snapshot named but not referred to** | one rule everywhere: what is reachable through chunk headers is what is shipped, kept and verified. Snapshots become a cache that local cleanup may drop. A row's past is a lookup in edit trees | the choice of edits is frozen in the commit's hash; each edit tree costs a 32-byte hash |

Only the second was built. It was chosen on the amount of code and not on a measurement: the first needs everything that the second does, and the map too.
Its price is measured: a backlog's pack is about 11 KB, where the research got 9.5 KB for bare edits. The rest is hashes and six commits.

Because a bad recipe would be permanent, every commit is replayed when it is written. That doubles the tree work of a commit and of a lander's round.

## Decisions that followed

- **Edits keep old values, so they run backwards.** The parents that edits start from form a tree, and any snapshot is reached along it from the nearest built
  one. Without that, `--at HEAD~5` after a local cleanup would replay all history from the first import.
- **A merge borrows.** If the lander's commit copied the tickets' edits, everyone would download them twice, and the lander would upload 10 KB a ticket. It lists runs of
  commits and holds only the rows that differ. Borrowing is only compression: the writer diffs the real result against what the borrowed edits would give,
  and overrides the rest, so a merge rule can change without changing what old commits mean.
- **Runs are flat.** The first plan borrowed a parent's whole chain, merges included. A laptop that had pulled would then lend edits that the head already had, and every
  one of those rows would need an override. Only commits with one parent are borrowed.
- **Folding is a sort, not a heap of cursors.** A thousand syncs are 3,000 edit trees for one table, and a cursor each holds a leaf. An external sort is bounded at any distance.
- **A table goes whole** when over 20,000 rows and over half of it change, since edits hold a row twice.

## Wrong guesses

- We expected the edits to need a separate list of "snapshots that are really complete", because cleanup might keep a snapshot's chunk and drop its leaves.
  The store instead guarantees that a chunk is never found without its descendants, and fetch stores a chunk only after those it refers to. `Has` then answers both
  "is this built?" and "do I need this pack?", which removed the bookkeeping for seeded clones, for one's own pushes and for resuming.
- An override for a row that must stay as it is was first written as "no row to no row". That breaks the chain of old and new values when the next commit edits the row;
  it now holds the row's cells on both sides.

## What it costs elsewhere

The survey at scale 1, then ten backlogs synced by one laptop and fetched by another, on a folder remote. One run each, 8 cores of a shared machine. The baseline already
records edits in its commits, and ships the chunks as well.

| | whole chunks (baseline) | edits |
| --- | --- | --- |
| the host grows by | 7.8 MB | 0.11 MB, or 11 KB a backlog |
| the second laptop grows by | 10.4 MB | 6.4 MB, since it builds only the head |
| a query `--at HEAD~1` | 0.01 s | 0.02 s |
| a query `--at HEAD~30` | 0.01 s | 0.06 s |

An old commit costs time in proportion to the edits between it and the nearest built one, each time that it is asked for. A laptop's `verify` (4.5 s here) checks the chunks that it has and its head, but
no longer proves the commits in between. `verify --remote` replays them all: 2.3 s for these 62, and growing with history. Catching up costs CPU in place of bytes: about 6 s for 1,000 syncs, where the baseline
spent 30 s on 400.
