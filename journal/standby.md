# A standby

[The protocol](../docs/inside/standby.md) says what was built. Times are from the simulation, on field links with 2% of requests failing, unless they say otherwise.

## The problem

The survey had one host, and the laptops were its only other copy.

| failure | cost before |
| --- | --- |
| The bucket is emptied. | Photos that had left every cache were lost, 3 of 5 in a trial. So was saved work that only a lost laptop had. |
| The provider is gone. | The same, and each person typed two commands, with nothing to tell them the address. |
| The home is down for a day. | Each person added a spare bucket by hand. After 100 syncs there, twenty who returned waited 107 s each, and made 1,800 requests. |

## Options

Only the last was built. The others were turned down on paper.

| design | why not |
| --- | --- |
| The provider's replication, or a byte-for-byte mirror | It lags, so a sync can't know that it has two copies. Two manifests that both take swaps lose a saved sync: see `two-replicated-sites-lose-a-saved-sync.bench`. |
| An office machine copies packs and photos | The same lag, and a laptop is closed the moment that it says `saved`. It is kept as the upkeep. |
| An ordinary carrier | Each sync would need a second lander and a second swap before `saved`. Its `main` would have work that no home has judged, which a forced move must then refuse or let pass. |
| A carrier that is used only in an outage | It saves nothing of a home that is destroyed. |
| **A judged copy, and deposits beside it** | |

A deposit takes one request, with no swap and no lander, so it ends before the home's ticket does. Its name tells which commit it has, so one listing says whether the standby has all that some work builds on.

In an outage each laptop could merge the deposits by itself. Their later work would then build on merges that cross, which are slow to merge again. So they agree on one line of merges by a swap, which nobody waits for before closing the laptop.

## Figures

300 laptops sync within a minute:

| | saved, p50 | p99 | requests to the home | to the standby |
| --- | --- | --- | --- | --- |
| no standby | 1.41 s | 1.80 s | 34 | 0 |
| a standby | 1.42 s | 1.88 s | 36 | 4.7 |
| a silent standby | 2.41 s | 2.98 s | 33 | |

With the home destroyed at the peak, and three quarters of the laptops thrown away, the new home had all 595 visits and 70 photos that were owed, once each. Four syncs lost the home between their rows and their photos, and didn't say `saved`.

While the home is silent, work is on the standby after 9.6 s, of which 7 are patience. Real processes with regions took 11.3 to 11.8 s. After 100 such syncs, twenty who return are saved in 2.0 s, with a p99 of 2.4 to 3.1 s over three seeds, and make 42 to 59 requests each. A laptop with photos from the outage must also send those, which made the p99 about 6 s.

250 seeds of `TestTheSurveyOutlivesEitherHost` owed 6,443 visits and 1,486 photos, and found them all.

Seven rules were then taken out in turn. Two went unnoticed at first. A false "two copies" was hidden, since laptops that were left put everything back, so one fate now destroys them too. Deleting deposits too early is noticed only by `plain-values-go-home-by-way-of-the-standby.sh`.

## What went wrong

| found by | fault | cure |
| --- | --- | --- |
| the simulation | A sync that was under way left a pack on an emptied standby, which then couldn't be filled, as it wasn't empty. | Filling it again allows strays. |
| the simulation | The standby became the home between a laptop's look at it and its fetch, and the sync failed. | Either step may follow. |
| the simulation's log | All who returned from an outage copied the same colleagues' photos home. | Only the laptop that tends the standby does. |
| a forged move in a test | Checking for a curator whom the laptop had not heard of read a log without its manifest, and panicked. | It reads that first. |
| the national storm | A laptop that reached the old home by a variable was refused at the new one. The simulation has no environment. | Following takes the standby's note of that too. |
| the national storm | Each region waited 10 s for the dead home, four at a time, which is over ten minutes for 200. | The move tries the home once, and moves 32 regions at a time. |
| the national storm | A watching exchange took two minutes to give up a dead home, and its copies of the regions met the same refusal. | With a standby, a watcher's look ends after 15 s, and the copies follow as laptops do. |
| a model's independent test | A curator who was revoked while the standby was down moved the survey there. A laptop that could reach the real home followed him, by its old rules, and then forgot that home. | It fetches a home that answers first, and keeps one that refuses to be closed. |
| a model's independent test | A standby that was down when another was named kept its work, and later took more. | The curator's laptop keeps trying it. If all laptops did, each would wait for ever on a bucket that has been deleted. |
| a model's independent test | Cargo went home by height. A lock or revocation in a sync of three commits was judged after a later edit of one, which landed. | A curator's stricter rules go first, with what they build on. Earlier work may then be held, as it would be from any laptop that comes late. The deposits' times were not used: cargo that is passed on has none. |
| a model's independent test | `erase --status` said that all was clean beside a replaced standby and a closed home, which had the values. | A laptop keeps the address of each host that it drops, and the status lists it until the user removes it. |

## What a laptop can't know

Take two histories. In the first, Dev is a curator, the home is destroyed, and he moves the survey to the standby. In the second, he is revoked at the home while the standby is down, the home then stops answering Ana, and he makes the same move. Ana's disk and the standby have the same bytes in both, and the home answers her in neither. So any program does the same in both. It must follow in the first, so it follows in the second.

Only another promise would change that. If a revocation had to reach the standby before it counted, nobody could be revoked while that is down. If a move needed two curators, a survey with one could not outlive its home. So this stays a limit, and the old home is kept and tried, so that the laptop finds out.

Likewise, a laptop that reaches the home first is judged without a lock that lies only on the standby. The home could know of it only if every sync waited for the standby, which may be down.

## What it costs, and what is left

- Rows go up twice, and a lander's copy sends them a third time. That is nothing for a day's visits, and triples the upload of a large import. A deposit that is cut starts again.
- A laptop that tends the standby for the first time reads its whole log.
- The home's refusal of a key counts as an outage, since a closed account looks the same. So withdrawing a member's key for the home doesn't stop her work, and revoking her does.
- Only the laptop that replaced a standby that was down goes on trying it (K3). The cure would be a list of such standbys in the home's record, which any laptop tries and a curator can clear. That list would also let a later clone's `erase --status` name them (K4). It was not built.
- No cloud was tried.
