# H4: a recovery threw away sound, saved work

- **Found by** the first pass of testing, a model.
- **How it showed.** Work in a sound pack was dropped if it built on commits that only the laptop had. So were a sound manifest's records, and a tag on a second recovery.
- **Cause.** The rescue took nothing from the laptop, read records only from index files, and restored names only on its first run. A new log named none of the old packs.
- **Fix.** The rescue borrows the laptop's commits, and reads the manifest's records and the queue. A tag or branch comes back whenever the host lacks it, unless it was deleted since. A new log keeps, as stranded records, every pack that has something which the laptop lacked.
- **Tests.** `recover-drops-work-built-on-own-commits`, `damaged-old-index-loses-newest-work`, `second-recovery-forgets-tag` and `TestWorkThatBuildsOnALostLogOutlivesCleanupUntilThatIsBack`.
- **Cost.** After a lost log, those packs are uploaded again and stay for good, so they take room twice. Not measured.

Naming the old packs would save that upload, but a cleanup from before the loss may be deleting an abandoned one.
