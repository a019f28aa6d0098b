# Who swaps in a storm

## Problem

A swap lands on one manifest, and swaps by different laptops are at least a round trip apart. The design research modelled the choices with a script that
knows nothing of our code. It assumed away the handshakes, polls, listings and retries that decide the real figure, so each option was built and measured.

## How they were measured

Each loser is a patch of a few lines to `internal/remote`. They are in `cmd/simulate/options.go` of commit fc15c74, where
`go run ./cmd/simulate storm -without NAME -- -laptops 1200 -window 60s -goal 1h` runs one. All five were run on the same code, a few commits before that one, with one seed.

The protocol code is real, and the link, the host and the time for computing are modelled: [simulation.md](simulation.md) says how. Times are virtual, so the
busy machine doesn't show in them. Every laptop stays until it is up to date.

| option | name | laptops | saved p50 | saved p99 | up to date p99 | swaps won / tried |
| --- | --- | --- | --- | --- | --- | --- |
| one push a swap, with backoff up to 30 s | `one-push` | 300 | 47 s | 178 s | 178 s | 301 / 2,500 |
| | | 1,200 | 281 s | 651 s | 651 s | 1,201 / 27,625 |
| tickets, and every waiter lands what it finds | `all-land` | 300 | 2.9 s | 6.3 s | 6.7 s | 36 / 163 |
| | | 1,200 | 18 s | 35 s | 36 s | 68 / 4,386 |
| a relay: claim the lead, land one batch with one's own work, leave | `relay` | 300 | 2.9 s | 6.2 s | 6.6 s | 60 / 106 |
| | | 1,200 | 11 s | 26 s | 27 s | 92 / 763 |
| the lander asks for a successor at once, and stays until one has caught up | `handover` | 300 | 2.2 s | 5.9 s | 7.3 s | 105 / 132 |
| | | 1,200 | 4.0 s | 18 s | 22 s | 71 / 116 |
| **the lander stays** | | 300 | 1.4 s | **2.3 s** | 6.2 s | 209 / 216 |
| | | 1,200 | 1.6 s | **2.3 s** | 18 s | 204 / 224 |

## What it shows

- Tickets alone gain a factor of 20 to 30, and still miss both targets (3 s and 5 s). Whoever lands must first download all that came before, and only the one who
  landed that has it already. Every change of lander pays for a catch-up, which grows as the storm goes on.
- A lander that stays makes the wait the same for 1,200 laptops as for 300. It makes as many swaps, with larger batches.
- The research model had put the handover within 0.5 s of staying (2.8 and 3.5 s against 2.4 and 3.0 s). On the real code it is far worse. The likely reason is that the model named one
  successor, who caught up before the old lander let go. Here the first laptop to offer is named, and it is still a few seconds behind. That is also why a shift lasts two minutes.
- The price falls on one person: their `sync` runs for the whole storm, or a shift, though their own work is saved first and they may close the laptop.
- No option changes the traffic much: 0.46 to 0.54 GB down for 300 laptops, since everyone needs everyone's packs.

## What a month would cost on S3

Take 1,200 laptops that each sync every third day, all within one minute: ten big storms a month. One such storm made 777,000 GETs and 4,600 PUTs, swaps and
listings, and moved 7.2 GB down, headers included. In it a laptop fetches only what came before its own sync, half on average, and it fetches the other half next time. So downloads are doubled here.
Prices are the design research's, which could not confirm them: $0.40 a million reads, $5 a million writes or listings, and $0.09 a GB out.

| a month | count | cost |
| --- | --- | --- |
| reads | 15.5 million | $6.20 |
| writes and listings | 46,000 | $0.23 |
| traffic out | 144 GB | $13 |
| **all** | | **about $19** |

That is arithmetic on a simulated storm, and no bill. The host grows by about 115 MB a month. Setting up costs more than a month of work if every laptop clones
from the host (369 MB each, $40 in all), and nothing with `--seed` or a copied folder. Reads and traffic grow with the square of the fleet, since each laptop fetches each
sync: 10,000 laptops would cost about $1,300 a month. Cleanup's joining of packs saves up to half of the reads, and none of the traffic.
