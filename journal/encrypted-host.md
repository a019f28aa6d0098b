# The encrypted host

## The problem

A bucket key or a lost stick gave the whole survey away. Revoking a laptop stopped its writes and not its reads, and on three of four clouds a team shares one bucket key. The fix had to cost no round trip before `saved` and at most 2% of a storm, and to ask nothing of a laptop that was away for months.

## The design

One wrapper around the bucket encrypts each file in blocks that name their key. A signed key file gives a key to each member's existing signing key through age, and holds all earlier keys. A new key starts with a swap of the manifest. Every command reads the manifest before it writes, so it can't miss one.

| choice | what lost, and why |
| --- | --- |
| Each block names its key | A header for each file would cost a range a second request. |
| Blocks of 8 KiB, which add 0.49% | A first trial had 16 KiB, which is all of the smallest part on a poor link. 4 KiB adds 0.98%. These were worked out, and not run. Transfers now end their parts with a block, so none is fetched twice. |
| A key's id has a checksum | Without one, a flipped bit looks like a missing key, and a repair would refuse to start. |
| A damaged block reads as zeros | An error of its own would need a case in each reader, and the digests find zeros already. The price is that a recovery can salvage nothing from that block. |
| The manifest keeps a plain frame | Without it, 0.4.0 advised a recovery, which wrote a plain log. With it, that release asks for an upgrade. |
| A laptop takes a key that holds its last one | The first plan was to write only with a key that a known curator had signed. A laptop that doesn't know the signer would have to fetch before it saves. |
| An invitation's row records the key that it carries | A new key for each invitation is simpler, and costs every laptop 153 KB each time. With neither, an invitation that crossed a revocation opened nothing. |
| A key is made once the revocation is on the home's `main` | Made offline, it would reach sticks sooner, but `undo` could take back its reason. |
| Only curators make keys | Any member would close the gap after a kill, and a whole storm would race to do so. Vouching is the exception, since a curator without a laptop must clone before she can reclaim. |
| A missing key is always a refusal, which names the file | At first a key that no known curator had made counted as damage, so that a planted ticket could stop no lander. But a recovery might then give up honest work. Whoever can plant a ticket can spoil the manifest anyway. |

## Wrong guesses

- **That only a known curator's revocations need carrying over.** The simulation broke this in 7 of 1,200 seeds. A curator learnt a new colleague's key before she had fetched the colleague, and wrapped it for the laptop that it shut out. The key in use now keeps its revocations whoever made it, and those 1,200 seeds pass, with 1,417 new keys.
- **That a laptop can choose between two rival keys by its own `main`.** A second reading showed a revoked curator leaving her own key on a stick. To a laptop that was away she was still a curator, so it encrypted the home's manifest for her. A laptop now follows the line of keys that it sees at the home.
- **That a fetch before a new key does no harm.** At the end of a sync it left the laptop behind, just after `up to date`. The outside check found it.

## What it costs

All of this ran on 32 cores at a load of 100 to 240, so only the bytes are exact.

| `go test ./internal/remote/crypt -bench .` | bytes added | time |
| --- | --- | --- |
| sealing and opening a backlog of 5.9 KB | 40 | 35 µs |
| the same for 8 MiB | 0.49% | 17 ms |
| a key for 12 laptops: making, opening | 1.9 KB | 12 ms, 1 ms |
| for 1,200 | 153 KB | 1.1 s, 5 ms |
| for 10,000 | 1.27 MB | 9.6 s, 39 ms |

Three runs each of `lab fleet storm --names-proved`, without and with `--encrypted`. Bytes and CPU are a laptop's mean.

| | bytes, both ways | CPU | median until saved |
| --- | --- | --- | --- |
| 60 laptops at scale 0.02, plain | 1,588, 1,591, 1,569 KB | 1.82, 1.99, 1.87 s | 2.18, 2.45, 2.22 s |
| encrypted, beside those | 1,564, 1,629, 1,656 KB | 1.76, 2.03, 2.06 s | 2.47, 3.12, 2.71 s |
| 12 laptops at scale 0.002, no faults, plain | 630, 640, 640 KB | 0.39, 0.41, 0.42 s | 1.25, 1.32, 1.27 s |
| encrypted, in turn with those | 638, 632, 641 KB | 0.46, 0.47, 0.43 s | 1.25, 1.39, 1.34 s |

The larger storm gained 2.1% in bytes and 2.8% in CPU, which is over the aim and less than the spread between its runs. Its later `saved` was not traced. The smaller one shows a fixed 50 ms of CPU. Of those, 20 are a curator's two checks of 1,200 members, and this fleet names no curator, so every laptop makes them. A storm at full scale takes 7.9 s of CPU a laptop, and was not run.

The first sync after a revocation reads the key file before it saves. That is one request and 153 KB, however many keys it has missed. No design avoids the request, unless every poll of the manifest carries the key file.

## Its share of the CPU

Whole runs differ by more than 2%, so comparing them could not settle that aim. Instead each laptop's `sync` wrote a Go CPU profile, from a build of eb53484d with `pprof.StartCPUProfile` in its `main`. The runs were `lab fleet storm --scale 0.02 --laptops 60 --window 20s --names-proved --encrypted`, on 32 busy cores. The share is that of `go tool pprof -focus 'remote/crypt|keywrap|HostKey'` over all 60 profiles.

| run | all CPU | encryption and keys | share |
| --- | --- | --- | --- |
| `--seed 1` | 252.6 s | 2.09 s | 0.83% |
| `--seed 2` | 243.1 s | 2.01 s | 0.83% |
| `--seed 3` | 240.9 s | 2.05 s | 0.85% |
| the three landers of those | 15.8 s | 0.14 s | 0.89% |
| `--seed 4 --behind 50 --new-key` | 37.9 s | 3.01 s | 7.95% |

So the storm meets the aim. But the cost is nearly fixed, at 35 ms a sync, or 50 ms with a new key, and so it is well over 2% of a short sync. The cipher takes 0.1% of the storm. About 25 ms are a curator's two checks of whether a new key is due, which every laptop of this fleet makes. They were left, since nobody would notice the gain.

The count includes the requests under the wrapper, which a plain host needs too. It leaves out the garbage collector's work in the background, which is under 6% of the storm's CPU in all.
