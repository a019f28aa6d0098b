# K13: a sync overtook the earlier one of its laptop

- **Found by** a later tester of the core, a model.
- **How it showed.** Two syncs of 600 corrections were judged as one, and `most-rows` held both.
- **Cause.** The older entry waited for its rehearsal or its download, and the newer one, which has its commits, did not.
- **Fix.** An entry waits for any work in it that has yet to be rehearsed. One of several commits also waits for the download of an older entry that is no larger.
- **Tests.** `second-sync-overtakes-first-and-is-held`.
- **Cost.** Some merges wait for a download that they have nothing to do with. Not timed.
