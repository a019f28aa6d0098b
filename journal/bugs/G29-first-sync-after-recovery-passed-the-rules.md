# G29: the first sync with an emptied home passed every rule

- **Found by** the tester of the core, a model.
- **How it showed.** After `remote recover`, a laptop that had joined from a stick synced first. A row in a locked table reached `main`, and the crew's waiting work was not carried.
- **Cause.** A host with no branch was founded by a push of the laptop's own head, before the cargo and with no rules to ask.
- **Fix.** A home is founded with its `main` as the laptop last heard of it. The cargo and the laptop's own work then go as usual.
- **Test.** `first-sync-after-recovery-passes-the-rules`.
- **Cost.** One more swap in that sync.
