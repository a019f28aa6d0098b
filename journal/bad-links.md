# A link that drops

## The problem

At 0.4.0 a pack had to cross in one request, and every new command gave it a new name. On a link of 100 kbit/s that resets every 30 s, a sync of 800 kB sent 3.8 MB in six minutes and saved nothing. One of 12 MB on a field link sent 79 MB.
Downloads were cut into pieces, but the first were 256 KB each. A clone that was killed every 30 s never completed one, and so kept nothing.

Even a steady link of 100 kbit/s carried 1.64 MB for those 800 kB.

All figures here are single runs at real speed, through a proxy on a busy machine. [benchmarks.md](../docs/benchmarks.md#a-link-that-drops) has the final table.

## How an upload lies on the host

Only the last was built. The others fell to an argument, and not to a measurement.

| option | why not, or why |
| --- | --- |
| The hosts' own multipart uploads | S3's least part is 5 MB, which takes seven minutes here. Each cloud has another protocol |
| Smaller packs, sized for the link | Every reader would pay for the worse compression for good. One large value can't be cut, and photos would need something else |
| Pieces of one size, which the log records | The size is fixed when the upload begins, perhaps in the office. Records, tickets and lists would all change |
| **Slices whose names say which bytes they have** | Chosen. The log doesn't change, any slice may have any size, and one listing tells both a writer and a reader what is there |

The fence needed no new rule. A slice has its file's name, and so its epoch. Photos keep their format, and a slow link cuts their pieces further.

Readers pay for it. A clone over a field link took 10.4 s for 12 MB in whole packs, and 11.9 s for the same in slices, since the link idled through a 404 and a listing before each pack.
Listing the next pack ahead, once one has turned out to be in slices, made that 11.2 s. For 800 kB in about 50 slices it is 1.6 s against 1.2.

## Going on after a new commit

The next command has to make the very same bytes again. An entry ends in its signatures and its request, and a new commit changes both.

- Keeping the packs on the disk would double the room that a first push takes.
- Putting that end in a pack of its own would make every entry of some size a list, which costs the lander a round trip.
- So the note has a count of the chunks, a digest of their hashes, and those few last chunks. The old request stays in the old pack, where nobody reads it.

With a commit after every kill, the sync of 800 kB sent 865 kB, against 861 without.

A pack that may already be in the queue is read back from the host before its own laptop merges it. That costs a download after a kill between `saved` and `merged`. Without it, a damaged entry would land when its owner synced to mend it.

## How much may be on its way

The gauge admits what the link carries in 3 s. It starts from a guess of 16 KiB a round trip, which leaves whole every backlog, and every pack on a local network.

Trying the whole file first would need no guess, but it wastes seconds on every slow link. That still happens where the guess is wrong: at 100 kbit/s and 20 ms, 800 kB cost 1.26 MB. A command that goes on from another therefore starts small.

## What each change gains by itself

Each row takes one thing out of the first version that worked. The runs were stopped after six minutes.

| without | run | without it | with it |
| --- | --- | --- | --- |
| slices, which is 0.4.0 | 800 kB up, resets | never | 892 kB |
| the note of an upload | the same | 897 kB | 892 kB |
| the note of an upload | 800 kB up, kills | never | 853 kB |
| small ranges, which is 0.4.0 | a clone of 1.6 MB, kills | never | 1.75 MB |
| keeping ranges on the disk | the same | never | 1.75 MB |
| keeping ranges on the disk | that clone, resets | 1.68 MB | 1.68 MB |
| keeping small files, such as the log's | 300 syncs behind, kills | 1.73 MB | 1.67 MB |

A laptop that has the survey read 0.01 MB from a new carrier of 216 MB. Splitting the first push into two records would not have done that in general, since a colleague who is one sync behind holds neither.
So the reader goes through the packs from the last, and the writer makes the last ones small.

## Wrong guesses

- **That the answers within one command can be trusted.** I left out a last listing, to save a round trip. But a lid can be closed for days in the middle of a command, and a host that was restored meanwhile gave a false `saved`. An upload of several requests now ends in a listing. One of a single request doesn't.
  At first I sent again whatever that listing lacked, and the simulation found a sync that failed because cleanup kept taking it. The laptop now looks at the floor first.
- **That a slice of a wrong size can be sent again.** A write replaces nothing, so the host said yes and kept the bad one. That was a second false `saved`. Such a file now gets a new name. The simulation found neither, since it restores no host and damages no pack.
- **That a slow answer means a narrow link.** With a round trip of 3.2 s the gauge fell to one slice at a time, and a sync of 10 s had not ended after 150. The 3 s now stretch to three round trips, or to one and a half times a lone small write.
- **That a part's speed can be judged by all that shared the link with it.** Counting the parts that started later made the window swing, up to parts of 62 KB that took 9 s. They now count only when it shrinks.
- **That resets were costly for downloads.** In these runs 0.4.0 lost only 1% to them. The 1.66 times that had been measured before did not show.
- **That silence is slow because of dead idle connections.** In `lab fleet bad-links` one laptop took 51 s to be saved, and dropping those connections sooner left it at 51. Its trace showed a manifest that stopped half way, for which it waited eight times as long as a connection had taken to open.
  A download that has begun now gets four round trips of silence, and the slowest laptop took 22 s.

## The storm

This is the simulated storm of 100 laptops in 20 s, each 500 behind, just before and after the first version. Cells are means over 30 seeds, with their standard errors.

| | before | after |
| --- | --- | --- |
| saved, p99 | 1.93 ± 0.03 s | 1.94 ± 0.03 s |
| up to date, p50 | 4.51 s | 4.51 s |
| up to date, p99 | 7.58 ± 0.05 s | 7.75 ± 0.09 s |

The last row worried me. Three of its worst seeds were played again with a print at each place where the gauge holds anything back, and nothing was printed. One of them gave 7.7 s in place of 8.8, so a storm's seed doesn't fix its result.
Another 30 seeds, without the change to the first estimate of the round trip, gave 7.64 s. I found no cause, and can't rule out 2%.

## What it doesn't do

[Saving on poor links](poor-links.md) has the wait until `saved`, and the files that are never cut.

- A laptop that is killed between `saved` and `merged` queues its work again. A backlog of under 16 KiB is then sent again too.
- An upload learns only at its end that cleanup has voided it.
- A clone that is killed every 9 s, at 100 ms and 100 kbit/s, ends, but takes 1.46 times the bytes.
- Nothing joins the slices of a large pack again.
