# O28: `files drop` deleted a last copy after a check had found the host restored

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** `verify --remote` said that the host had lost changes, and the drop still went through.
- **Cause.** Only a fetch, a push and a sync recorded the loss.
- **Fix.** `onRemote`, through which checks and cleanups reach a host, records it too.
- **Tests.** `drop-after-verify-of-restored-host-deletes-last-photo`.
- **Cost.** None to speak of.
