# O2: the last copy of a photo was dropped

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** `files drop` deleted a photo just after `remote recover` or `verify --remote` had called it lost. A full cache evicted one too.
- **Cause.** Only a failed sync left a record that the drop went by, and eviction had no guard.
- **Fix.** A recovery and a check of the host hold and owe each of the laptop's files that they find lacking. The laptop lists those, and believes the host's log about them only once it has sent them again. The cache evicts nothing while a host has lost changes.
- **Tests.** `drop-after-recover-deletes-last-photo`, `drop-after-verify-deletes-last-photo`, `full-cache-evicts-last-photo`.
- **Cost.** The cache may pass its limit until the next sync. Two laptops may both send one file again.
