# G101: saved cells were sealed to a key that was never sent

- **Found by** the tester of the guards, a model.
- **How it showed.** A curator removed a reader while offline, and went on working on a side branch. Its sync saved her cells and not the new key. Without her laptop, no reader and no spare could open them.
- **Cause.** Keys are kept on `main`, and a laptop seals to its newest one on every branch. Only a sync of `main` sent them.
- **Fix.** A sync with the home lands the changes to the members from any branch. Before a side branch or a tag is sent anywhere, its new rows are searched for keys that are still only on this laptop, and a find refuses the upload. Readers and spares also look for keys in work that waits for review. Sealing to the older key was no option, since the removed reader has that.
- **Tests.** `saved-cells-are-sealed-to-an-unsent-key`, and `TestASavedCellCanBeReadWithoutItsLaptop`, which tries 16 roads to the host.
- **Cost.** A push of such a branch, or its sync with a stick, asks for a sync of `main` first. The search runs only while a key is unsent.
