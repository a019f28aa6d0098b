# H56: a new stick was refused at the path where the home was first named

- **Found by** the tester of the fixes of the home and recovery, a model. The fix of H43 brought it in, and no release had it.
- **How it showed.** Ana reached the home as a share, and her stick had the path that the home has in the office. `sync stick` said that the home was empty.
- **Cause.** The guard against founding an emptied home went by the text of the address alone.
- **Fix.** It doesn't apply on a laptop that has the home as another remote.
- **Test.** `new-stick-at-homes-first-path-is-refused`.
- **Cost.** If that path does lead to an emptied home, a curator must take it back as in [H49](H49-emptied-home-at-second-address-becomes-a-carrier.md).
