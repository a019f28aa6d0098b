# G31: a push between a recovery and the first sync passed the rules

- **Found by** the tester of the core, a model.
- **How it showed.** A revoked laptop pushed a row of a locked table to the recovered home.
- **Cause.** The gate went by the host's `main`, which had lost the rules, or was gone.
- **Fix.** A push is refused while the laptop knows of more of the home's `main` than the host has. A sync puts that back first.
- **Tests.** `push-after-recovery-passes-the-rules`.
- **Cost.** After a recovery a laptop must sync before it pushes.
