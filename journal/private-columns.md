# Private columns

## The problem

A volunteer could read landowners' phone numbers as soon as she had joined, since every laptop has every row. She must still be able to record one, offline, and her laptop may be the lander for everybody else.

## What was built

A cell is sealed with HPKE (X25519, HKDF-SHA256, AES-128-GCM) at the one place where a person's value enters a table, `Env.Fit`. `Type.Coerce`, which the merge uses, takes only a cell that is sealed already. So a path that was forgotten fails, and stores nothing plain. No file of the merge or the lander changed.

A group's private keys are wrapped with age for each reader's signing key and for a spare, and are rows of `trail_rules`. So the rules that guard that table guard them, and backups have them.

| Rows with one private cell | 600, plain | 600, private | 100,000, plain | 100,000, private |
| --- | --- | --- | --- | --- |
| Bytes that the host gains | 2,128 | 49,565 | 257,181 | 8,202,737 |
| Import, CPU seconds | 0.06 | 0.19 | 0.42 | 16.3 |
| `count(reveal(p))` | 0.05 | 0.10 | 0.17 | 6.1 |
| `export --reveal` | 0.05 | 0.11 | 0.15 | 7.8 |
| Importing that again, unchanged | 0.06 | 0.16 | 0.34 | 10.3 |

Those are single runs on a busy machine. Sealing takes two X25519 operations and opening one, and the sealed bytes don't compress. Imports and CSV exports spread that over the cores. SQL does not.

## Options that lost

- **Deterministic encryption.** Equal values would merge, and anybody's import could tell what had changed. But a writer could then test guesses, and there are few phone numbers. A keyed digest that stays on the writer's laptop gives the same power to whoever steals it. So two people who write one value clash, and a non-reader's import asks.
- **A second survey for the secrets.** Volunteers can't write to it without reading it.
- **Erasing an old column's past.** It worked in a trial, but every laptop must then clone again before it can save.
- **One key exchange for a whole import.** It would save most of the CPU, but a cell would depend on its place in a sequence, and a new construction would need its own review. It was not built.
- **Binding a cell to its row.** Keys are corrected, tables rebuilt and rows restored by laptops that can't seal the value again.
- **Giving keys to a reader's new laptop at each curator's sync.** Any curator can admit a laptop under a reader's name, so any curator could have had the whole past. Keys are handed on only by `readers add`. The one exception is a laptop's own signed promise to an invitation that was open at that command.
- **Wrapping keys for ordinary invitations.** A new reader would wait two syncs less, but the file in their mailbox would read the past for good.
- **Sealing to the newest key in the working set.** A member could put her own key on the crew's stick. A key counts only if the home's `main` has it without a warning, or a curator's laptop has signed it.
- **A list of readers in one row.** Two curators would clash. Each row is now named by its content. When two removals cross, each new key is held by the other's leaver, so nobody seals until a curator's sync has made a third.

## Wrong guesses

- Sealing and `reveal` seemed to be all that SQL needed. But `SET lat = lat + 1` stored 1, and `WHERE phone = '0123'` found nothing, both without a word. The guard now refuses a sealed operand. That still left the comparisons that have no operator, such as `DISTINCT`, `UNION`, `USING` and `ORDER BY 1`, which it now refuses too.
- The tables seemed to be the only place where values rest. The shell's history, the page's drafts and session storage, the copy of an upload, an unpacked zip and the stored answer to a conflict row would all have kept them too.
- Accepting a value that doesn't fit gives its column the type that the value was written for. For a late value in a column that has become private, that would have made the column public again. It is sealed instead.
- `join` told the person to delete the invitation, also when that was the spare.
- Choosing the key to seal to by the home's `main` seemed enough. A model's review showed that a curator's laptop still chose the *holders* by its own branch, so one row on a stick got a member the next key, or the whole past. Holders now come from the home and the laptop's own commits.
- The same review found that `SET phone = trim(reveal(phone))` emptied the column on a laptop that couldn't read it, that a `restore` made a column public again, and that cells could land while their key was held and turned down. The first two are refused, and keys are looked for in the history too.
- `IS` between two sealed cells seemed harmless, as a test for a copy. But it called two equal phone numbers different, so it now takes only NULL. The sides of a conflict row have no type, and can still be compared.
- A spare seemed to be an ordinary invitation, which gets no more host keys once it is used. So after one recovery it still held the group's keys, and could no longer reach the cells. Asking for a new spare would have left a gap until somebody made one. It now gets each host key until it is revoked, as it is with the laptop that it admitted. A later laptop that joins with it reads, is not admitted, and doesn't keep it.

## A damaged cell

One cell that failed to open used to stop `export --reveal`, since an empty one comes back as an edit. But if the laptop has the key that the cell names, nobody can read it, and that edit loses nothing. It is now left empty, with a note. A cell that names an unknown key still stops the export, as another reader may have that key.
