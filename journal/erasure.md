# Erasing a person's private values and photos

## The problem

A landowner asks to be erased. Up to 0.6.0 the only way was a new survey with no history, since a private cell's ciphertext was part of its row. Every hash and signature above that row depended on it.

The aims were that no byte opens the values once a copy has synced or been cleaned, that hashes stand, that offline work still arrives, and that no other value is ever lost.

## Where the ciphertext lives

| option | why not |
| --- | --- |
| Retire the group's key | It alone would reach backups. But its wrapped copies are in the history, so every reader's key and spare must be destroyed too. Nobody can tell when the last absent laptop has stopped sealing to it, and older backups would lose all their values. |
| A key for each cell | The keys need the same transport as the ciphertext, so it gains nothing. |
| Redacted chunks that keep their hashes | A redacted row differs from a whole copy in bytes, and replay and the merge compare bytes. |
| The cell has a name, and its **box** travels beside the commit, as a signature does | It was [built](erasure-beside-the-commit.patch), and is judged below. |
| The row's leaf refers to the box | A sync sends edits and not leaves, and every reader of a leaf would have to know of cells. |
| **The commit refers to the box, an ordinary chunk that shares its hash with a blank** | Chosen. |

Only the fourth and the last were built.

### Why the trial's design went

In the trial nothing referred to a box, so each path that moves history had to be taught to move boxes too. It worked in 564 lines, but two paths lost values while `verify` said ok: `clone --seed`, and an export of an uncommitted cell. Reading found more of the kind: a catch-up that skips packs, and a record that is passed over because its commits are there already. Regions and the standby would each have needed a case.

Now `Graph.put`, through which every commit is made, lists the boxes that the commit brings. So the existing rule that nothing refers to a missing chunk covers private values. Clones, seeds, sticks, recovery, joined files and the standby needed no change to carry them, and a missing box is the damage that `verify` always found.

An erased box is replaced by its blank, which has the same hash. A blank that no final request names is reported as damage. A store drops a box only in `Store.Destroy`, since a cell may be in an export or a linked file while no row has it.

### The check came first

The simulation has a variant with private cells, which opens all of them after each command and swap. Two faults were put in to test that:

| fault | seeds that caught it |
| --- | --- |
| Commits don't refer to their boxes. | 60 of 60 |
| The store drops boxes that nothing refers to. | 3 of 60 |

### What it costs

[The script](erasure-cells.sh) took turns with the build before the change, three times each, on a loaded machine. The trial's figures are of two runs on another day, beside 0.6.0's first sync of 1.7 and 2.1 s.

| 100,000 private cells | before | trial | now |
| --- | --- | --- | --- |
| host | 8.2 MB | 9.7 MB | 10.0 MB |
| laptop | 13.7 MB | 13.9 MB, beside 12.6 | 21.1 MB |
| CPU to insert them | 10.0, 11.4, 11.9 s | | 12.0, 11.9, 11.8 s |
| CPU of the first sync | 1.4, 2.0, 1.6 s | 4.1, 6.0 s | 2.9, 2.8, 3.2 s |
| CPU of a clone | 0.26, 0.27, 0.26 s | 0.6, 1.3 s | 0.47, 0.48, 0.47 s |
| a sync of 600 new cells | 50 KB, 0.13 s | 58 KB | 60 KB, 0.12 to 0.14 s |
| a sync of 600 plain edits in such rows | 50 KB, 0.18 to 0.19 s | 10 KB | 12 KB, 0.15 to 0.16 s |
| CPU to reveal all | 5.9, 6.3, 6.4 s | | 6.6, 6.5, 6.2 s |

So the laptop is larger than in the trial, since each box is a chunk with its own entry in the store's index. A day's sync takes the same CPU. But new cells send a fifth more, and a bulk load's first sync takes nearly twice the CPU, which misses the aim that `saved` gets no slower. With a `TEXT` column in their place, all sizes were equal to within 13 bytes, and the times overlapped.

## The request

A request is a signed row of `trail_rules` with bare hashes, so it lands, and reaches regions, as a rule does. Its message and key are in another row that regions don't get. A laptop records each final request in its own state before it destroys anything. So no revert or restore makes it take the values in again, and a curator's laptop can put the request back.

The second curator was meant to stop the thief of a curator's laptop. She can't, since the thief can change the curators first. The manual says so.

## What the tests found

The property in `laptop/erasing` plays work, sticks, cleanups, restores and erasures at random, and then searches every byte. It passed on 160 new seeds after the first fix below.

| finding | how | cure |
| --- | --- | --- |
| After a restore, a request waited for review with the lost work before it. Its curator's `main` had it, so she put nothing back, and `--status` left it out. | seeds 33 and 39 of the first 40 | Both go by the home's `main`. |
| A value on a region's side branch was never found, since no exchange brings it up. | reading | The search covers what each region has outside its `main`. |
| `--status` didn't ask the regions' standbys. | reading | It asks every remote of every region. |
| A revealed export had an empty text for an erased cell. A reader's import of an older sheet wrote the value back, and her `UPDATE` to NULL changed nothing. | using it | It is NULL in the file, and the import asks. |
| A linked SQLite file kept 58 of 400 typed values in its unused bytes, in the clear. | the search of bytes | It is vacuumed after a private value was typed there, and after an erasure. |

One wrong guess was that a put replaces a file. On S3 it need not, so a piece gets its zeros by a swap, and a laptop's report is a new file each time. Another was that a short mark could tell a box from any other chunk. The same digest is taken of users' files and other bytes, so a box begins with 8 bytes of magic.

[A script](../testdata/faults/upkeep/erasing-beside-kills.bench) kills syncs and cleanups, and runs two cleanups beside a writer. It passed on a folder, on MinIO, and on MinIO with encryption. It searches for photos, and leaves ciphertext to the property.

## Its speed

[The script](erasure-times.sh) erases three owners in turn, and then one row of the largest table. The build was that of 3fa94f10 before its last rebase, with four threads on a loaded machine. The host was a folder, and the survey had about ten commits and no regions.

| seconds | 250,000 rows, 1,000 owners | 25 million rows, 100,000 owners | a row among 18 million |
| --- | --- | --- | --- |
| the preview | 0.15, 0.11, 0.11 | 4.4, 4.9, 4.5 | 13.2 |
| `erase`, with its preview | 0.18, 0.20, 0.25 | 4.8, 5.1, 4.8 | 13.9 |
| another laptop's sync | 0.13, 0.14, 0.16 | 0.82, 0.70, 0.61 | 0.24 |
| its next sync | 0.08, 0.05, 0.06 | 0.06, 0.07, 0.04 | 0.05 |
| `gc --remote` | 5.6, 0.65, 5.7 | 2.8, 2.6, 2.2 | 4.1 |
| its CPU | 0.56, 0.64, 0.62 | 7.4, 6.7, 6.7 | 6.8 |
| the next `gc --remote` | 0.07, 0.04, 0.05 | 0.05, 0.05, 0.05 | 0.14 |
| `erase --status` | 0.04, 0.07, 0.06 | 0.08, 0.07, 0.07 | 9.9, with 4.6 of CPU |

No step took over 280 MB of memory. The small survey's slow cleanups waited for a ticket to lapse.

The preview reads every row that any commit stores, to find who shares a value. That is about 180 ns a row, on one core. It reads the row's own table three more times. Spreading that over cores was not tried, since a person asks for it rarely.

The first cleanup after each request reads the whole host, here 216 MB, since no record says which pack has which box. Several requests share one cleanup.

## Left open

- Values that 0.5.0 and 0.6.0 wrote are only hidden.
- Each request names one row. The rows beneath it need their own.
- A hidden value that a reader copies to a column of another type becomes NULL there, and stays so if the request is cancelled.
- Azure, Google's storage, and a survey with a long history or many regions were not tried.
