# Z60: the witnesses of a late landing stampede

**Found by** the lead, a model.

**How it showed.** `lab fleet storm` collapsed when its earlier syncs came from the cache: a p99 of 9 s until saved, and some laptops never up to date.

**Cause.** The cached records are dated before the laptops' clones, yet appear after them. So each laptop witnesses late landings, as a fleet does that reads the host while a swap stalls. The fix of [B8](B8-stalled-lander-is-closed.md) had a witness tell the log by the path that restates landings after a restore.

- A delay counted as told only if the log had the very same end. So each witness had to win a swap of its own.
- Each try fetched all new work between its read and its swap, and so nearly always lost to a lander.
- After 10 s of losses a witness asks to be a guest, and all others wait for it.

The first guess, a repair after a supposed restore, was wrong.

**Fix.** A witness keeps its delays in a note of their own (`internal/remote/witness.go`). It tells them by a record that has nothing else, and that needs no fetch. It drops each delay once the log has one as long. No date's answer changes.

**What else was tried.**

| rule | result |
| --- | --- |
| Only drop the delays that are covered | With 100 laptops, 24 of 183 swaps were won, against 42 of 206. The lost swaps stayed. |
| The fix, where a covered witness leaves at once | One that had asked to be a guest was invited after it had left, and all waited 6 s each time. In one simulated storm of 240, the p99 until up to date was 23.8 s. So a witness that has asked now makes its swap, and that storm took 5.6 s. |
| A witness gives up on a busy host | Not built. A date would stay wrong after its witness had synced. |

**Test.** `TestAWitnessTellsOnlyOfALongerDelay` and `TestAStormOfWitnessesMakesFewSwaps` count swaps, and check that a newcomer hears of the longest delay. On eight seeds, 40 witnesses won 21 to 28 swaps of 38 to 150 tried. Before, they won 63 to 72 of 280 to 328.
The simulation's host had never said when the manifest was stored, so none of its laptops had been a witness. It says so in these two tests alone.

On the real program, 60 laptops that were 200 cached syncs behind tried 53 to 81 swaps in three runs, against 101 and 185 before, and 49 without the cache. The machine was too busy for their times to mean much.

**Cost.** A witness still ends its sync only when the log has its delay, which may take 10 s or more in a storm. A few become guests. In four simulated storms of 240 witnesses, the p99 was 1.6 to 6.5 s until saved and 5.6 to 13.8 s until up to date, against 1.6 s and 3.8 s with none. The lab's cache still makes every laptop a witness, so time a storm in a new work folder.
