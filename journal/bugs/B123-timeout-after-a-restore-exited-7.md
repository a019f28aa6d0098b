# B123: a timeout after a restore exited 7 with no file left

The tester of the clients' record, a model, found it.

**How it showed.** After the host was restored, a sync that ran out of time said that files were only on its laptop, which had never had one.

**The cause.** A restore made every laptop with a record of shipments wait for the check of the host's files before it was saved.

**The fix.** A laptop whose store of files has never been written to has none to send again, and doesn't wait.

**Test.** `timeout-after-a-restore-exits-7-with-no-file-left` holds every request but the first. It replaces the finder's search through 25 timeouts, which CI could not run. No cost was seen.
