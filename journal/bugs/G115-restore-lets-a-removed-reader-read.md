# G115: a restore let a removed reader read on

- **Found by** the tester of the guards, a model, and as T10 by the tester of the operator's tools.
- **How it showed.** A host was restored from before `readers remove`, and the lost `main` waited for review. Laptops that synced then sealed to the old key.
- **Cause.** Only the home's `main` and the laptop's own gave keys.
- **Fix.** A lost `main` that waits does too, and its leavers expose the keys that they hold. A removal also counts as a stricter rule, so other work waits for it. That alone would not do, since work that waits can be read.
- **Tests.** `restore-lets-a-former-reader-read-on` and `restore-lets-a-removed-reader-read-on`.
- **Cost.** All syncs wait until such a lost `main` has been reviewed.
