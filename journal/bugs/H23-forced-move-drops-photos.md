# H23: a forced move never sent the curator's cached photos

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** With the old remote removed or emptied, the new home lacked photos and `verify --remote` said `ok`.
- **Cause.** Files counted as lost only on one kind of error, and removing a remote forgot its list of files.
- **Fix.** Before the naming, the new host's log calls lost every file that the old home had or had lost. A laptop keeps what it knew of a removed home.
- **Tests.** `forced-move-after-remove-drops-last-photo` and `forced-move-never-sends-cached-photo`.
- **Cost.** Eight bytes of log for each photo. Other laptops may send a photo that is also being copied.

[Moving the home](../moving-the-home.md) has the design.
