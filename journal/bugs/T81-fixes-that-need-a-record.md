# T81: mended bugs showed again if 0.5.0 had run their first steps (also T82, T85 and T87)

**Found by** the tester of the operator's tools, a model, which ran the first commands of each fault script with 0.5.0.

**Cause.** Each of those fixes goes by a record that 0.5.0 didn't make.

| id | how it showed | the fix | test |
| --- | --- | --- | --- |
| T81 | A part had forgotten the name that it was linked without, so a new table of that name entered it (J18). | The first refresh takes the names from the catalog that the file was linked with. | `rebuilt-owners-enter-an-old-part` |
| T82 | A laptop that had used the spare, and that 0.5.0 had revoked, read the values that were sealed after the upgrade (G112). | A key says whether every revocation ends it. If anything has been revoked, a curator's sync replaces one that doesn't. | `laptop-that-the-old-release-revoked-reads-on` |
| T85 | A later save undid edits by SQL that had been committed with an import (F24). | Any earlier release's commit may have other work, so another laptop refuses to take any of it back. | `later-save-takes-back-work-by-hand-of-an-old-commit` |
| T87 | `008` became 8 while a wider type waited (F48). The last download's `007`, read under the narrow type, passed for a code that 0.5.0 had taken as a number. | A column that the last download had as `TEXT` has taken no codes. | `codes-lose-their-zeros-while-an-old-wider-type-waits` |

**Cost.** T85's refusal, also where the old commit had nothing else. After T82's new key, a copy that reads by a spare must recover again.

## Those that are left

[T84](T84-correction-in-an-old-load.md), [T86](T86-old-download-refills-a-cell.md) and [T88](T88-photo-that-the-old-release-attached.md) were mended later. These were the first reasons for leaving each.

- T80: its refreshes noted too few spots (J4, J8, J9, J10 and J13). To doubt every cell would ask about each edit of every linked file after the upgrade.
- T84: it didn't note a table's hash after a plain import (F15). To doubt each old commit would stop every nightly list once.
- T86: it took a renamed question's missing answers for emptied ones (F70), so their return is a change on the server.
- T88: it left no receipt for an attached photo (J21). To do without one would let a refresh overwrite a path that was never attached.
