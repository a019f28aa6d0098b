# H31: a photo that only an earlier commit named was not put back

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** After a restore, and with the remote added again, a replaced photo stayed in the cache until `files drop` removed it.
- **Cause.** Only the heads of branches were searched for files that the home lacks.
- **Fix.** So are the commits that the next sync sends.
- **Tests.** `new-remote-keeps-earlier-photo-lost`.
- **Cost.** See N27.
- **Left.** An earlier commit is passed over if the laptop would have to build its tables, as after a cleanup.
