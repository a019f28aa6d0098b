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

## How it ran

The build was f928d9bc, at scale 0.01. Each laptop had two cores and the field link, with 2% of requests failing, and wrote a trace. The office machine had two cores too, on 100 Mbit/s with a round trip of 10 ms.

    tabletrail bucket serve --dir data --listen 0.0.0.0:9000 --reads-per-second 5500 --writes-per-second 3500
    lab fleet prepare storm $at --part I/24 --laptops 3000 --lids 0.9 --cores 2 --deadline 120s \
        --reads-per-second 0 --writes-per-second 0 --office

`race` and `judge --verify` followed, as in [the fleet's page](../docs/inside/fleet.md#several-machines). The caps were the host's, since a part's share of them would have throttled the lander.

The laptops were on 24 virtual machines of 8 AMD EPYC cores, and the host on another. The network is tunnelled, and processors differ by up to a factor of two.

## Results

Each cell is p50 / p99 / maximum, with waits in seconds. `saved` is of all laptops. The rest are of the tenth that stay, since the others hear no more.
Each row is one run, and no run is left out. A bold figure misses its target.

| run | seed | saved | merged | up to date | requests |
| --- | --- | --- | --- | --- | --- |
| office, on 16 machines | 1 | 0.97 / 1.74 / 2.40 | 1.4 / 3.1 / 3.9 | 12.6 / 28.1 / 28.9 | **86** / 169 / 197 |
| office | 2 | 0.96 / 1.64 / 2.56 | 1.4 / 2.6 / 2.9 | 12.9 / 19.8 / 20.2 | **88** / 200 / 235 |
| office | 3 | 0.95 / 1.80 / 2.24 | 1.3 / 3.4 / 3.7 | 12.3 / 18.6 / 19.6 | **96** / 192 / 212 |
| office | 4 | 0.95 / 1.72 / 2.22 | 1.3 / 2.2 / 2.8 | 11.6 / 18.0 / 18.4 | **93** / 173 / 182 |
| office | 5 | 0.95 / **3.15** / 5.02 | 1.3 / **19.0** / 19.2 | 13.0 / 19.6 / 20.3 | **84** / 268 / 300 |
| no office, on 16 machines | 1 | 1.33 / **2.01** / 3.25 | 2.6 / 7.8 / 8.3 | 12.6 / 30.9 / 31.2 | 80 / 408 / 4,901 |
| no office | 2 | 1.33 / **2.001** / 3.10 | 2.6 / 7.4 / 7.9 | 12.6 / 19.4 / 22.8 | **86** / 428 / 4,967 |
| office, landers killed | 1 | 1.15 / 3.38 / 5.12 | 2.9 / 16.4 / 18.5 | 15.1 / 19.9 / 43.7 | 100 / 621 / 2,468 |
| no office, landers killed | 1 | 1.35 / 3.60 / 4.66 | 12.8 / **20.4** / 20.7 | 15.8 / 22.5 / 77.9 | 256 / 615 / 5,276 |
| office, five nodes, leader killed | 1 | 1.00 / 2.32 / 3.13 | 1.4 / 3.7 / 4.1 | 12.8 / 19.6 / 21.1 | 86 / 170 / 210 |
| office, one swap a second | 1 | 1.51 / 2.41 / 2.81 | 3.6 / 4.5 / 5.2 | 13.0 / 19.4 / 20.4 | 74 / 187 / 257 |
| office, the great burst | 1 | 1.14 / 2.08 / 3.35 | 5.7 / 8.0 / 8.1 | 10.2 / 17.5 / 19.1 | 214 / 570 / 589 |
| no office, the great burst | 1 | 1.55 / 2.12 / 2.50 | 10.4 / 12.5 / 12.6 | 14.7 / 17.2 / 17.6 | 389 / 566 / 1,342 |
| 62ddca3f, no office | 1 | 1.49 / 2.02 / 3.55 | 12.3 / 21.7 / 22.2 | 34.8 / 51.6 / 57.6 | 1,699 / 2,623 / 5,202 |
| 7b87ae2c, no office, judged wrong | 1 | 2.08 / 3.08 / 3.83 | all three over 120 | all three over 120 | 3,383 / 8,545 / 8,668 |

The judge found every answer right in all runs but the last. In a storm it checked 2.3 million rows, and every laptop that stayed.

- **Landers killed** is `--kill-every 30s`, so it strikes at 30 s and again at 60 s. The office machine stays off, and a laptop syncs again at once.
- **The five nodes** were machines of 4 cores. Each had a quarter of S3's caps, so that the four survivors had them whole. The leader's process was killed at 31 s, and the office machine's swaps paused for 0.8 s. A leader that freezes was not tried.
- **7b87ae2c** told 62 of its 321 staying laptops of their merge within the deadline. The judge's own sync then took about 19 minutes to empty the queue.
  It found eight splits that hold nothing that clashes, and 2,889 complaints about rows. That fits this release's known needless hold of a whole table, but I did not trace it.

## What it shows

**With an office machine, four seeds of five meet both waits.** In the fifth, [the lab switched it off](#the-office-machine-that-stopped) before the last laptops were saved. That seed has not been run again.

**Without one, `saved` sits on its target and not under it.** It is no better than 62ddca3f's at the p99. The gains over that release are in `merged`, in being up to date, and in requests, which fell to a twentieth. [Eight trials](slowest-saves.md) in a smaller storm did not move that p99.

**A lost lander holds up merging for about 15 s,** and a second loss comes before a laptop has worked off the first. Its successor must catch up before it can merge, which takes 12 to 13 s at the median. A second office machine would be caught up already, but was not tried.

**The lander has little slack.** The office machine used 67 to 76 s of CPU in the five seeds, or 22 to 25 ms a backlog, with all its listing, swapping and building. A laptop that landed used 56 to 59 s. The aim for merging is 8 ms.

**The median laptop that stays makes 80 to 96 requests,** so that target is missed. But the host refused nothing in those seven storms. Requests failed without an injected fault 1,432 times in the burst with no office, 19,490 times for 62ddca3f and 649,544 for 7b87ae2c. I take those for its 503s.

## The office machine that stopped

On seed 5 it landed nothing after about 59.8 s. Two laptops that had only just started took over, and had to catch up on 4,000 syncs first. The traces were gone by then, but the report lists the laptops part by part, and that was enough.

The office machine belonged to part 1, which killed it as soon as its own 125 laptops had ended. It did not ask about the other 23 parts.

| seed | part 1's last staying laptop began | part 1's laptops had ended | the last `merged` of any part |
| --- | --- | --- | --- |
| 1 | 56.1 s | 73.8 s | 61.3 s |
| 2 | 58.6 s | 76.9 s | 61.2 s |
| 3 | 49.7 s | 65.7 s | 61.2 s |
| 4 | 48.4 s | 64.5 s | 60.3 s |
| 5 | 28.7 s | **59.67 s** | 78.7 s |

A laptop that stays takes about 17 s by then, which usually kept part 1 open for long enough. On seed 5 all of its laptops of the last half minute were closed on `saved`. The last `saved` before the gap came at 59.97 s, and the next at 62.57 s.

So that row is really a lander that was killed at the storm's end, and it is within the targets for one: 3.15 s of 4, and 19.0 s of 20.
Part 1 now keeps its office machine on until the other parts have reported, or their deadline has passed.

## Wrong guesses

- That the office machine was still running on seed 5, so that the program or its disk had stalled. Its report says 68.2 s, but that counts from its own start, about 8 s before the window opened.
- That 16 machines were enough. A laptop that stays uses 7 to 9 s of CPU at the median, and up to 18. The busiest machine averaged 70%, and the p99 until up to date was 28 to 31 s, against 18 to 20 on 24 machines.
  There the median machine averaged about a quarter, and the busiest up to 58%, or 82% in a burst. Single seconds still came near 100%, so the tail of "up to date" is partly the machines'.
- That the judge would cope. It took 14 minutes, since for each hold it looked at every cell that the shared branch had gained. It now looks at the backlog's own rows, which are all that it ever used, and takes 2.5.
  Both judged the first run, and agreed. Only the quicker judged the others.
