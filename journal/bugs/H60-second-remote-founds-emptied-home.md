# H60: a second remote made a carrier of an emptied home

- **Found by** the tester of the fixes of restores, a model.
- **How it showed.** A member added the emptied home's path under another name, and synced. The office's recovery was then refused.
- **Cause.** The fix of H56 let a laptop found that address if it had the home as another remote, even one with the same address.
- **Fix.** It compares the remotes' addresses, and not their names.
- **Tests.** `second-remote-makes-carrier-of-emptied-home`.
- **Cost.** None.
