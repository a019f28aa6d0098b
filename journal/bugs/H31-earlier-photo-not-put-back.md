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

## A third look

[O41](O41-photos-that-an-earlier-release-never-sent.md) has the search read commits whose tables are not built.

A sync still searched only what it sent, so such a photo stayed unsent, and a full cache could evict it. That came of removing the remote, which threw away the list of the files that the home had. The list now passes to the next remote that is found to be the home, as after a recovery. The cache also drops nothing while a removed home had lost changes. The test is `earlier-photo-stays-lost-after-cleanup`. After a remote is added again, `files drop` needs a sync first.
