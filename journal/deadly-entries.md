# An entry that kills its lander

## The problem

An entry that deleted 1,000 photos took 7.6 GB to merge. Under a cap on memory it was saved, and then killed every laptop that tried to merge it. That cause is mended, but a panic was the only kind of death
that a lander survived. Running out of memory, of stack or of allowed CPU time ends a Go process without a word.

## Options

| option | why not, or why |
| --- | --- |
| A note on the laptop's disk before each merge | Every laptop must die once to learn of it |
| A mark on the host before each long merge, and the next lander sends a marked entry to review | A closed lid looks the same as a death, and lids are closed all the time. Harmless work would wait for a curator |
| The same, but the next lander leaves a marked entry for ten minutes | Saved work must be merged by the next sync, and it still kills one laptop every ten minutes |
| The same, but the next lander tries it last | Its own work is done by then, but it still ends in a crash |
| Every merge in a second process | It costs each batch a process and a cold cache, on the path that the storm waits for |
| **Rehearse in a second process the entries that were there before this sync began** | Chosen |

The last is the only one that records a fact: the child died, and its parent lived. It needs no mark and no change of format. I first thought that it needed the mark, to know which entries to suspect.
But a working queue is empty within seconds, so an entry that predates the sync and is still there is rare enough to rehearse every time.

The whole set is rehearsed at once. Only after a death is the child run with nothing to do, which tells a broken laptop from a bad entry, and then with ever better guesses at how many entries it survives, by halving.
The entry goes to review, and is not set aside, since its owner may never come back and a larger machine may well merge it.

The branch's name records this, by ending in `.untried`. Without that, `review --list` said that the work clashed, which nobody knew. Worse, `trail_held` merges a whole backlog on trial to find its reasons,
and a plain `review` opened it with all the others, so either could die as the lander had. A commit on top of the work would hold the fact as well, but its owner's next sync would then no longer continue that branch.

## Using what the child made

At first the child's work was thrown away, which doubled the cost of a queue that a lander had left. [lander.md](lander.md#merging-once) has the figures.
Now the child makes real batches, saves each to the laptop's disk, and tells the sync its verdicts. The sync checks the entries and the refs as for a batch of its own.

Newer entries wait up to 2 s for each of those batches. Then they go first, and the child's remaining work counts only as a rehearsal. So a deadly entry delays others by 2 s, once.

## Tried

An update of 3 million rows that clashes in 30,000, under `ulimit -t 6`. Its owner's sync was killed after `saved`. The next laptop, under the same limit, was merged and up to date in 10 s, and the entry was in review.

`internal/cli/testdata/deadly_entry.txt` plays this with real processes under `ulimit -t 3`. Its entry is a costly `CHECK`, which is cheap to make and to fetch, and takes minutes to merge on any machine.
That test showed that the owner died again at each later sync, since a request of its own is never rehearsed. So work that builds on an untried branch now joins it unmerged, unless it has a merge on top.

Under load the owner still died of her second sync in one run of ten, and of her third in one of twenty. Her repeated request needs no download, so it was merged while its older copy was still on its way. An entry of one commit was allowed to overtake, since the rules can't mistake it for two syncs. It now waits for any older one that may have killed.

## What it doesn't do

- Laptops that were already syncing when the entry arrived can each die of it once. Their next sync is safe.
- A merge that never ends was not timed out, since a closed lid would look the same. [I35](bugs/I35-endless-merge-stops-every-sync.md) has since bounded it.
- A Go program has no second process unless it calls `RehearseWith`.
