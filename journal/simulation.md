# Simulating the protocol

## Problem

The design's model checks three commits and one of each actor, and none of our code. The code has timers, hedged requests, background folds and caches that the
model lacks. We wanted the real code under the model's faults, a million times, with any failure replayable.

## What is real and what is modelled

| real | modelled |
| --- | --- |
| `remote`, `history`, `merge`, `repo`, `store`, and the retries and hedging of `bucket` | time (`testing/synctest`), and the disk (`crashfs`) |
| every byte of every pack, index file and manifest | the link: a round trip, a queue each way, two round trips to connect, 700 and 350 bytes of headers. No TCP, TLS or HTTP |
| each command opens the database anew, as a process does | the host: 30 ms a request, no limit on its load, and listings that are snapshots and never paged |
| | computing is free, but for a charge per ticket merged and per sync built |

Not simulated: SQL, the command line, changes to an existing table's schema, damage to the host's files, and a host restored from a backup. Other tests have those.

## Choices

**The auditor checks promises, never rules.** It doesn't know what a floor is. It knows that a named file must exist. Otherwise taking a rule out would only show
that the check repeats the rule. It has its own decoders, at the price of one more place to mend when a format changes.

**The tables tell their own story.** Each piece of work is a row that says what it added to a counter, and which earlier settings of a cell it had seen. So one snapshot
shows a count that was lost or doubled, or a side that was picked, with no second merge to compare against.

**Whose request is it?** The simulation is each process's source of chance, and notes every id that is drawn. A verdict in the log thus leads back to what its owner told the user.

**Each seed leaves out many kinds of fault and deed**, since a fault that is always there hides those that need calm. One seed in 60 is long: without those, 6,000 seeds didn't notice
that a second rewrite was spliced over a first.

## Replay

The first guess was that it would do to make each request's fate a hash of the seed, the request and the moment. It didn't: which goroutine meets a retry's jitter or the limit on hedges first still counts.

| step | seeds that went two ways |
| --- | --- |
| fates by hash, on one core | over 25% |
| no garbage collection within a seed, and no two wake-ups at one moment | 71 of 400 |
| an overlay for Go's runtime: `select` and equal timers follow the virtual time, and nothing is preempted | 2 of 3,000 |
| seeding `crypto/rand`, on a guess that its system call reordered goroutines | 9 of 5,000: the guess was wrong |
| an overlay for `context`, which cancels children in the order of a map | 0 of 32,000 |

Making the product deterministic was the other way. It would have meant an event loop in place of goroutines, for the tests' sake. The overlay is seven replacements in `cmd/simulate/build.go`.
Maps keep their random order, so equal traces also show that no request depends on it. Plain `go test` has no overlay: the checks are the same, but about one seed in six takes another path each time.
So does a Go whose sources the overlay doesn't fit, and `simulate` says so. The overlay's price is that goroutines switch only where they block; races within one moment are left to `go test -race`.

## What it found

| fault | how often | now |
| --- | --- | --- |
| A commit killed between its write and its `fsync` is visible. It was pushed, lost here in a power cut, and committed again: **a counter counted twice** | none of 20,000 seeds; 1 in 90 once a deed aimed at it, on a suspicion from reading the store | `sync` and `push` sync the disk first |
| A push to a branch that had been deleted replaced its old head in the mirror. Local cleanup dropped that commit, and **every later fetch failed** | 1 in about 30,000 | the old head is kept |
| Cleanup deleted a rival's probe file, and a sound host was called unsafe | 1 in 200 | the verdict counts only if the host is still empty |
| A ticket was sent to review and settled in the same batch, and its owner was told of a branch that never was | 1 in 4,000 | it is told "landed" |
| A push that made a deleted branch anew left its review branch for good | 3 in a million | it closes them |

Each has a plain test in `internal/remote` that failed before its fix.

The simulation was wrong four times too. It repeated a swap that the host had refused as too many, which the bucket's contract rules out. The other three came with the first million:
two copies drew one name and so the same ids (2 seeds), a sort spilt to a folder that only the simulated disk had (3), and a flat limit of 5 minutes on a calm sync was less than EDGE needs
for up to 22 MB (5). That limit is now 3 minutes plus the link's own time. The same million seeds then passed, at commit 68b3dd1.

## Taking rules out

`cmd/simulate/rules.go` has 47 patches. The simulation catches 41, each with a seed that passes with the rule in place. The first such seed is under 200 for all but three: `fold-floor` (3,696),
`lander-recheck` (3,742) and `repack-recheck` (17,497). So CI's 2,000 seeds would probably miss those; the last has a plain test as well. Six patches are caught by plain tests: the three ways to notice a
restored or foreign host, the probe, a ticket's expiry, and advancing a review branch. The test of a foreign host was written because no test noticed its patch.

Of the model's 22 switches, two have no patch. `NO_GENERATION` can't be had, since every swap adds a record. `NO_PUSH_RECHECK` falls away with `keep-deleted`. `NO_HORIZON` is `horizon`
only in spirit: the log forgets no verdict, so the patch makes the lander forget. The design's rules on chunk boundaries, on a writer replaying its edits, on the format number and on reviewing many branches were not taken out.

Later there were 85 rules, and checking them took 31 minutes on 32 cores: nearly all of CI's wall time. We took that for the search, since some rules had needed thousands of seeds. But in a run at 2d2e17b every rule's seed was under 1,000.
The time went to 85 builds, one after another. Now one rule is checked for every four cores, and each first tries the seed or test that caught it last, from `witnesses.txt`. A witness that has gone stale only starts the search.

## The long storm

Backlogs are 9.5 KB of random bytes in two commits, on tiny tables. The lander is charged 15 ms a ticket, as measured on the survey. Catching up is charged 5 ms a sync, which is an estimate.
One laptop in 50 stays until it is up to date, and successors come from those, really downloading and building everything. The rest download while they wait, and are closed a second after they are saved.
With everyone staying, the same model gives a saved p99 of 2.3 s for 300 laptops and for 1,200. It has no start-up of processes and no busy cores, so real fleets are slower.

10,000 laptops met the goal at the first try (saved p99 2.9 s), with five landers. What broke first was the inbox, in two ways:

- **Laptops closed at "saved"**, as the docs allow, leave their tickets. The lander removed two a listing after a minute. In two minutes the inbox had 1,630 files and the p99 had risen from 2.4 to 3.9 s,
  and the run was stopped when the first handover had not ended after minutes of computing. The lander now removes a decided ticket after 4 s. The inbox stays near 90 files, and the p99 of the whole storm is 3.0 s.
- **A crowd.** When 800 laptops started in one second, each renewal added a name, and three listings of 1,400 files at a time queued ahead of the lander's swaps. With 1,200 the run was stopped at 19 GB,
  which suggests that every waiter was catching up to take over. A renewal now keeps its name, and a lander with more tickets than it can hold lists every 3 s. One lander then saves all 1,200 in 26 s.

**The next limit is the lander's 50 tickets a second**: 15 ms each, and a round trip between batches. 2,400 laptops in a minute are saved with a p99 of 3.0 s, and 3,600 queue (13.6 s). Merging the next batch during
a swap would give at most 66. After that comes catching up, at 13 ms a sync: the last laptops of the long storm need 131 s to be up to date, and past about 75 syncs a second no successor could ever catch up.
A lander that dies late in a long storm was not measured.
