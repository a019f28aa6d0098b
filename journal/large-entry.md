# A large entry beside the queue

docs/inside/protocol.md has the rules, under "A large entry".

## The problem

A curator recodes a column of 18 million rows, and closes her lid on `saved`. In 0.4.0 every later sync waited for all that was queued before it. So each downloaded 91 MB and began a merge of 421 s of CPU.
Others were merged after 480 s, or gave up with nothing. Pushes waited for the whole merge, except beside a laptop on a poor link, which they starved (K20).

## The merge's cost

The recode's commit holds its table whole, so a merge need only make the other side's edits in that tree. The merge already turned round to do so. I expected the time to go into building trees, and it went into reading the same changes again and again.

These runs are at a tenth of the size, on two cores of a busy machine. The other side is 100 backlogs, some of whose rows clash.

| change | CPU | why |
| --- | --- | --- |
| before | 27.2 s | |
| A split looks its held rows up by key, and finds only once the changes that can tie rows (`split/outline.go`) | 9.4 s | It had gone through all 1.8 million changes for each question, and decoded each row's keys |
| The smaller side's changes stay in memory, and a clean trial is not made twice (`history.Keep`, `merge/reverse.go`) | 2.6 s | 60,000 scattered changes touch nearly every leaf, and were found by comparing trees some thirty times |

End to end at that size, a laptop with a backlog found the recode in the queue, two backlogs behind the head. Each figure is of one run, and the second was limited to two cores. The full size has not been run.

| | up to date | the recode has landed | CPU, with the rehearsal |
| --- | --- | --- | --- |
| before | 25.8 s | 25.8 s | 48.8 s |
| after | 1.5 s | 6.2 s | 2.1 s |

## Who waits

| option | why not, or why |
| --- | --- |
| Tell a large entry by its file's size | A list of packs doesn't show its size, and emptying a table takes a few bytes |
| Take every list for large | An upload of 20 KB that was resumed is a list too |
| **Its owner marks it** | Chosen. It takes one bit, and nobody must download the entry to know |
| A claim of its own on the host, for any laptop | Whoever has merged the recode is the only one who can merge on top of it at once. So that laptop should be the lander |
| Only laptops on good links take it on | Saved work would then need its owner again, in a survey that has none |

## Catching up

| option | why not, or why |
| --- | --- |
| A batch of its own, as in 0.4.0 | Everybody waits for the download and the merge |
| Keep the split, whatever has landed | That was K3: a hold took back an addition that had landed by another way |
| Split the last round's merge again where it clashes | Built, and kept as `large-entry-second-split.patch`. See below |
| **Go on from the last round only if nothing but others' rows has changed, and those merge cleanly** | Chosen. The history has one ordinary split |

The second split makes every round short, even if each batch clashes with the recode. Its counts were right in tests, and in the 14 cases that 1,200 simulated seeds gave. The patch is for an earlier state of `follow.go`. It lost for three reasons.

- Its hold stands on the lander's merge, and so bears the lander's name. `large-sync-is-held-under-landers-name` forbids just that, and I had not read it. Under the owner's name, the check of proved names would have to accept a curator's name on edits that a member's merge brought.
- It leaves a review branch for each round. An owner who went on from her recode in a row of the second was left with her own tables after her next sync. I didn't find out why.
- Its `theirs` is the merged row, and not the owner's. Where Ben had added 100 and later deleted the row, it gave 113, and one split gives 13.

The price is that a stream of clashing syncs makes each round start afresh, and the queue then waits for one such round. That takes as long as merging all that has landed since the curator last synced.

## What the simulation found

One seed in eleven is played again, with a sync large from a few rows on. The first 1,200 such seeds showed two faults of mine.

- A laptop that carried a large entry had to leave the lead to save its next work, and then took it again for somebody else's. It went round for ever. A sync with more to save now takes on only what it needs.
- A courier left a large entry in a stick's queue, and went home without it. So on a carrier every sync still waits for all.

## What it doesn't do

- Once the recode has landed, every laptop must download it to be up to date, and a new lander to merge at all.
- A lander that is closed keeps its download, and loses its merge.
- A second large entry waits for the first.

## How many bytes are large

The limit was 2 MiB at first. A lander with 20 KB/s then kept an entry of 3 MB to itself, and an office with a fast link ended without those rows (`slow-lander-keeps-fast-laptop-waiting`).
It is now 8 MiB, which a field link fetches in seven seconds, so everybody waits for such an entry as before. Above that the fault remains, and costs time: the cure would be for a quicker laptop to take the entry over.
