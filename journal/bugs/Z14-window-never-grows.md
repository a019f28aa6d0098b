# Z14: slow answers kept an upload in its smallest slices

**Found by** CI.

**How it showed.** `slow-answers-throttle-a-wide-link` failed now and then. With every answer taking 3.2 s, 1.6 MB took about 140 s in 3 runs of 16, and in 1 of 8 on 0.5.0. The others took 63 to 80 s.

**Cause.** The window grows by the ratio of the time at stake to a part's time. Both were 3.2 s, so a millisecond decided between two branches. If a part was slower, the next went alone, which measured the host and raised the stake. If it was quicker, the window grew by nothing, and its parts became too large for that test ever to run. A second stall was at a latency of 2 s: parts started half a round trip apart, so only two of three might be on their way, which cancelled a growth of 1.5.

**Fix.** A part goes alone whenever the window could grow by less than half, and parts start 0.45 of a round trip apart. My first guess was the spacing alone. A third of a round trip made the stall more likely, 12 runs of 24, and made a narrow link give up parts.

**Test.** `TestTheWindowOfAWideLinkGrowsWhateverTheLatency` tries latencies from 1 to 4.9 s with jitter. The unchanged script took 61 to 64 s in 48 runs of 48, 24 at once on a loaded machine.

**Cost.** On a link where 16 KB take over 2 s, an upload may idle for one round trip.
