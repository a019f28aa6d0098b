# A clash holds its rows

**Partly replaced by [decisions.md](decisions.md).** A split no longer lists unknown cells or puts a decided row back, and only `main` at home splits work. The open question at the end is settled in [ledger.md](ledger.md).

One clashing cell used to keep a laptop's whole backlog from everyone, and everyone's work from that laptop, until a curator acted. The backlog is
now split by two commits: H puts the held rows back and lands, and R writes them again and waits. docs/inside/protocol.md has the picture.
Timings are from a shared 32-core machine at a load of about 100.

## What it is worth

`lab season` plays 84 days: 300 laptops, a sync every third day, a review every seventh. A backlog adds 599 rows and corrects one of the hot rows.
Merges, splits and reviews are the product's, with no host. One seed each. The age is how long a laptop's tables have lacked others' work, taken each evening.

| hot rows | `hold` | syncs in review | rows that waited | clashes settled | cut off at once | age in days: mean / p99 / max |
| --- | --- | --- | --- | --- | --- | --- |
| 6,000 | `rows` | 5.2% | 0.009% | 438 | 0 | 1.5 / 3.0 / 3.0 |
| 6,000 | `backlog` | 9.7% | 9.7% | 517 | 49 | 2.0 / 12.3 / 27.0 |
| 1,000 | `rows` | 24.7% | 0.041% | 2,077 | 0 | 1.5 / 3.0 / 3.0 |
| 1,000 | `backlog` | 61.3% | 61.3% | 4,662 | 237 | 17.9 / 77.2 / 84.0 |

I expected the number of clashes to be equal. It more than doubles under `backlog`: a laptop that is cut off corrects ever staler rows, so it clashes
again before a review lets it catch up. Some never did, all season.

## Which rows

| option | why not, or why |
| --- | --- |
| put the rows back, and check H with the constraint checker | It needs indexes of T's tables, and bringing an index from M to T and back costs a catch-up each way. Not built |
| **follow ties among the backlog's own edits** | B and T are each valid, so only a changed row can be at odds with one that is put back. No table is read. Chosen |
| the checker, where the backlog changes a definition or the base is virtual | Kept for those alone |

The picking is allowed to be wrong, because the result is checked with the real merge: H must merge cleanly, and R must then have every conflict that T had.
If not, more is picked: the table, all changed definitions, all tables, and then the whole backlog. The second check mattered most. Without it a
conflict can vanish in silence, as when two counts clash only because both were derived, or a drop clashes only beside an added table.

## What it costs

`BenchmarkFleet` at scale 0.3 splits 60 backlogs that are 300 syncs behind. A clean merge takes 4 to 5 ms there.

| H | median |
| --- | --- |
| an ordinary commit, which names its tables by hash (commit ee850e0) | 224 ms |
| **names no tables, and is written from the edits alone** | 9 ms |
| no commit at all: T with a list of rows to leave out | Not built. Acts, blame and every reader of a review branch would have to know of it |

To name H's tables the lander had to build T's, which is a catch-up backwards, once for each clash. R names T's hash and has the inverse of H's edits, so
nothing is left unproved.

Emptying a table by mistake is a tiny commit, but putting it back made H carry the whole table, for the lander to upload and all to download. H then gets B as a second parent and
starts its edits there, and R starts from T. Holding the deletion of 5.4 million rows took 6 s and sent 11 KB.

## Wrong guesses

Every story of the merge's tests is now also merged split, and random histories are too. Those and the simulation found each of these.

- **H can undo T's moves.** Not a move onto the key of a deleted row: that row's identity is gone. 6 of 2,000 histories fell back to the whole backlog. H now records the moves
  that land, from B, and routes pass T by.
- **Later work is recognised by its merge base.** A closed laptop's second sync lands, so the base of its third is no longer in the backlog. Its deletion of a held row was lost. The test is now
  "has T, lacks H". Landers mark their merges, so that the walk for every clean entry stops at once.
- **Always join such work with R.** Simpler, but each sync of that laptop would move the branch under a curator who is reviewing it. It is joined only if it clashes or touches the held rows.
- **A row that keeps its key is the same parent.** Not if another row moved onto that key: its children landed, and so belonged to the deleted row.
- **A constraint that T brought can land while its rows wait.** Taking ours drops that constraint, which it can't do once it has landed. The table waits.
- **The base can always be written down.** Two curators who differ have a base that equals nothing, and no commit can hold that. H lists those cells. At first a merge passed over their whole row, and
  so lost what H took back of a count beside them, which one seed of the simulation showed.
- **Among several bases, the others give such a cell its value.** One of them may be the laptop's own later commit, whose value then passed for the old one, and a held decision
  vanished: 3 of 100,000 seeds. The cell now stays unknown.
- **Bases that clash mean that both sides decided.** A side that only holds rows back has decided nothing, and a curator's decision bounced off it. But where both sides hold rows, neither may win: 2 of 52,000 seeds.

## What is left

- The last resort is still reached: by 19 backlogs in 10,000 histories of eight steps on tiny tables, with swaps of keys and changes of schema.
- A later commit to a row that has landed meets the landed version. If both sides had made the same edit and one then reverts it, the revert stands, as it would have
  with no clash at all. Under `backlog` the edit and the revert cancel first.
- A reference to a UNIQUE column, not the key, goes by value: a new child belongs to whichever row has that value after the merge.

## One commit, two shared branches

home.md has replaced this decision.

Each branch's H put the held counts back, so a merge of the two took them away twice until both reviews were done.

| option | why not, or why |
| --- | --- |
| a conflict in that merge | Both reviews would then add the counts again |
| refuse that merge | A lander may be the one that makes it, and so may the working out of a base |
| **split work on one branch at a time** | On the second it lands or waits whole, so no such pair arises. Chosen |

## Children of a parent that lost its key

One side deletes site 3 and renumbers site 1 to 3, while the other adds a sample at site 3. No constraint breaks, so this merged cleanly, split or not.
A conflict on the sample alone would leave it at the wrong site for whoever keeps it. One on the keys alone would leave it there for whoever keeps the move.
So both clash, and while they do, the sample refers to the key from which a decision for its side brings it home.

Comparing `hold rows` with `hold backlog` can't find such faults, since both are wrong alike. Children that carry their parent's name did: 54 of 500 histories
ended with a stray. Many had a cell conflict over a cascaded reference, whose sides were each in their own keys, so that taking theirs moved the child twice.

## The judge and unknown bases

`.ci/promises long` failed in two of four storms, where two curators had settled the same cells at once. ledger.md tells how that was settled.
