# O76: a recovery of a lost log blamed a sound pack, and named no branch

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Of a sync that had only been in the lost manifest, `remote recover` said "the damaged pack held them". A second run printed "saved on  in record 2".
- **Cause.** `lostLine` blamed a pack for every commit that is gone, and took each record to name a branch.
- **Fix.** It says that the host no longer has them, and gives a place only if it knows the branch.
- **Tests.** `recovery-of-lost-log-blames-a-sound-pack`.
- **Cost.** None.
