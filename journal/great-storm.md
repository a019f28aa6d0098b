# The great storm with real laptops

## The question

In the great storm 3,000 laptops, each 1,000 syncs behind, start within a minute, and nine in ten are closed on `saved`. The simulation meets its targets for `saved` and `merged`.
But it charges a fixed time for a merge and for a catch-up, and it has no sockets, disks or processes. Do real laptops meet those targets too, with every answer right?

| run | saved, p99 | merged, p99 |
| --- | --- | --- |
| with an office machine | 2.0 s | 6 s |
| without one | 2.0 s | 20 s |
| at one swap a second | 3.2 s | 9 s |
| the lander, or the leader of five bucket nodes, is killed at the peak | 4 s | 20 s |
| the great burst: 1,000 in 5 s | 2.2 s | 16 s |

A laptop that stays should make no more than 80 requests.

One machine can't tell. Fifty processes start each second, and five of them go on to apply 1,000 to 4,000 syncs. My estimate is 40 to 60 busy cores with the shaped links.
On 32 cores the waits would be the machine's, and the lander, whose CPU is the limit, would be starved first. So the run needs about 16 machines of 8 cores, and the host on others.
