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

Each cell is p50 / p99 / maximum, with waits in seconds. `saved` is of all laptops. The rest are of the tenth that stay, since the others hear no more. Each row is one run, and a bold figure misses its target.

| run | seed | saved | merged | up to date | requests |
| --- | --- | --- | --- | --- | --- |
| office, on 16 machines | 1 | 0.97 / 1.74 / 2.40 | 1.4 / 3.1 / 3.9 | 12.6 / 28.1 / 28.9 | **86** / 169 / 197 |
| no office, on 16 machines | 1 | 1.33 / **2.01** / 3.25 | 2.6 / 7.8 / 8.3 | 12.6 / 30.9 / 31.2 | 80 / 408 / 4,901 |
| office, landers killed | 1 | 1.15 / 3.38 / 5.12 | 2.9 / 16.4 / 18.5 | 15.1 / 19.9 / 43.7 | 100 / 621 / 2,468 |
| office, five nodes, leader killed | 1 | 1.00 / 2.32 / 3.13 | 1.4 / 3.7 / 4.1 | 12.8 / 19.6 / 21.1 | 86 / 170 / 210 |
| office, one swap a second | 1 | 1.51 / 2.41 / 2.81 | 3.6 / 4.5 / 5.2 | 13.0 / 19.4 / 20.4 | 74 / 187 / 257 |
| office, the great burst | 1 | 1.14 / 2.08 / 3.35 | 5.7 / 8.0 / 8.1 | 10.2 / 17.5 / 19.1 | 214 / 570 / 589 |

The judge found every answer right in each of these.
