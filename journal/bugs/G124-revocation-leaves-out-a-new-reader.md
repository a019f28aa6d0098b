# G124: a revocation shut out a reader and a spare that were added meanwhile

- **Found by** the tester of the guards' fixes, a model.
- **How it showed.** One curator revoked a member offline while another added a reader and a spare. Neither could open any later cell.
- **Cause.** Since G112's fix every revocation makes a key, for the holders that its laptop knows. Nothing replaced a key that a holder lacked.
- **Fix.** The laptop that added them hands them the crossed key at its next sync. Any other curator's sync makes a key for all holders if one lacks the newest.
- **Tests.** `revoking-a-non-reader-shuts-out-a-new-spare`, `new-reader-lacks-a-crossed-key` and `reader-added-offline-lacks-a-crossed-key`.
- **Cost.** The folder keeps a note of whom it has added. If that laptop never syncs again, or is no reader's, the newcomers must still be added again, which each curator's sync asks for.

## Options

| option | result |
| --- | --- |
| Only make a new key for all. | This was the first fix. Cells that were sealed to the crossed key stayed shut. |
| Undo G112's fix. | Not built. Its leak was worse. |
| Any reader's sync hands keys to every listed holder. | Not built. A curator who reads nothing could list herself, and get the past. |
| The laptop that added a holder hands him the keys whose makers had not heard of him. | Taken. A key that was made to shut him out is not among those. |
