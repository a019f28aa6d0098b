# H43: a sync made an emptied home a carrier

- **Found by** the tester of the core, a model.
- **How it showed.** A laptop that had joined from a stick was the first to reach the emptied home. Every other laptop was then refused there.
- **Cause.** An empty host got a new identity, although it was at the address of the survey's home.
- **Fix.** Nothing is founded at that address, but by a recovery or by `remote home --force`.
- **Tests.** `laptop-from-stick-makes-emptied-home-a-carrier`.
- **Cost.** That laptop waits until somebody has recovered the host.
