# H31: a photo that only an earlier commit named was not put back

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** After a restore, and with the remote added again, a replaced photo stayed in the cache until `files drop` removed it.
- **Cause.** Only the heads of branches were searched for files that the home lacks.
- **Fix.** So are the commits that the next sync sends.
- **Tests.** `new-remote-keeps-earlier-photo-lost`.
- **Cost.** See N27.

## A second look

The tester of the latest fixes, a model, found that the photo was still lost if a colleague had put its commit back, and its owner fetched before he synced. The commit was then no longer among those to send. `files drop` now searches the whole history of each branch for the files that the home is not known to have. It keeps those that it finds, and the next sync sends them. The test is `fetch-before-sync-keeps-earlier-photo-lost`. The cost of that search was not measured.

Keeping every file that the home lacks would be simpler, but a photo that was taken back could then never be dropped.

## Still open

[O41](O41-photos-that-an-earlier-release-never-sent.md) has the search read commits whose tables are not built. No script shows the case that remains.

After a laptop's first search, a sync doesn't search commits that the home already has. Until `files drop` has found such a photo, it is not sent, and a full cache may evict it.
