# Only the home's `main` judges work

Up to 0.4.0, four kinds of place could hold or reject work: the home's `main`, its side branches, copies of the home, and former homes. Whenever work passed from one to another, the lander had to guess whose verdict to believe. Restores, moves, sticks and side branches caused 187 of this journal's 738 bugs, and each fix added a case.

Three of the last were serious. A laptop could start a new log over saved work (H69), rejected work could land (H71), and a rejection on a side branch could undo a revocation.

## The decision

One place judges. A side branch is a pull and a push, a copy or a former home takes no work, and a `main` that the home has lost either goes back whole or waits whole. [The protocol](../docs/inside/protocol.md#a-lost-main) has the rules.

It works because any revocation or new lock makes the two `main`s differ in their rules or members, and that always ends in a review. The first commit of it took out 2,125 lines of the program and added 1,407.

## What else was tried

| idea | result |
| --- | --- |
| Put back the lost log's very records | Laptops keep commits, and not records. Putting back a `main` that extends the home's gives the same gain |
| A stick as a mailbox, with no merging | A crew couldn't correct each other's rows |
| Every fork waits for a curator | This was the prototype. Forty laptops that returned after a restore took three to five reviews |
| A fork lands if it merges cleanly and has the home's rules and members | Taken. The same forty took no review in four runs, and all 80 additions arrived |
| A fork that changes the curators waits like any other | After a restore from before a handover, every sync waited, and nobody could review. Such a fork now lands if it is clean and the home has changed neither rules nor members. One that clashes is [reviewed by its own curator](bugs/G84-invited-person-held-as-uninvited.md) |
| Count a laptop that joined as a change of members | Any first sync brings one, so an ordinary restore would have needed a curator |
| Sum a fork under `most-rows` | A week of honest syncs is then one large one. A fork that a home had is checked as every laptop checks `main`. One that only a copy had is summed |
| An unknown base in place of `held_twice*.go` | It doubled nothing, but asked "17 or 64?" of a count that should end at 85 |
| Ask whenever a lost hold takes back work, in place of those files | It counted an addition twice |

## The rules and the members

With no rules on side branches, a member could make herself a curator there, and a curator who merged that branch for its counts would have let it through. So only a review vouches for a member's change to those two tables.

A bulk `theirs` and the revert of a merge were two more ways to undo a revocation unseen. The first now passes over those rows, and the second leaves them alone. `ours` on `main` is still allowed in bulk, since it changes nothing there.

## Two findings that had not been traced

- A storm's rejections took a member's key off `main`. A side branch had merged `main`, its sync was rejected with the key in it, and a bulk answer carried that back. `side-rejection-removes-keys` replays it with 0.4.0.
- A sync reported an older `head` than it had fetched. To take photos over from a carrier, it had fetched from the home a second time. It no longer does, and it counts those photos as sent. This was traced by reading, and the storm was not played again.

O79 became [a conflict row](bugs/O79-accepted-key-leaves-main-where-holds-differ.md).

## What stays

| bug | why |
| --- | --- |
| N10 | A replica under the same name that its server doesn't mark answers every request as a second endpoint of the home would |
| G17 | The log doesn't say where one sync ends, so a sum would accuse honest members |
| G57, G58, G60, O70, O74 | They make work wait, or ask a needless question. None gives a wrong value |

D17 and O63 had seemed beyond mending, since the harmless case looks just like the harmful one. Both are now refused for a member, which costs a rare case a wait for a curator.

## Runs

| what | result |
| --- | --- |
| The prototype, on 559 fault scripts | 103 failed. About 35 were of removed features and went, and about 50 were rewritten to reach their checks |
| The simulation, seeds 0 to 299 and then 0 to 1999, while it was being adapted | It failed where it still expected side reviews and a first record with work. Seeds 93 and 1746 had G60's wait, which its judge now allows |
| The simulation, seeds 0 to 1999 | No failure |
| Short storms 501 to 503 | Nothing broken |
| `.ci/upgrade` from 0.2.0, 0.3.0 and 0.4.0, twice | Passed |
| `.ci/mutations` | Spoilt, since the build cache was emptied under it. The 53 safeguards that it had reached were caught |
| Long storms 90100, 90103 and 90104, at 57d776e7 | Nothing broken. 90103 had a restore |
| Long storm 90101 | The ledger was wrong. Both parents of a merge had one value, each by an answer, and it expected the value that both had turned down. The record passes with the ledger mended |
| Long storm 90102 | In a review of 41 branches, two additions to one count were each answered `theirs`. The second row had shown both additions, and the program kept both. The ledger didn't know such rows yet, and the record passes now that it does |
| The simulation, seeds 700000 to 701499, and 0 to 1999 again | Three failed in each run, while the ledger still lacked those rows. All six pass now |
| The simulation, seeds 800000 to 801499, at e12aedfd | No failure |
| Storm 90200, with one node and a restore, at e12aedfd | One count differed from the ledger's, in a review of 45 branches with eight answers about it. The last was `theirs`, in a row that the ledger says doesn't clash. The stored value was right, and the conflict row had shown a wrong base. 06c02ef4 mends that; the storm was not played again |
| Storm 90201, with names proved, at e12aedfd | It was not judged. The last review, of 50 branches, outlasted its two minutes on a very busy machine |
