# K3: a large sync took back what had landed

- **Found by** the tester of the core, a model.
- **How it showed.** A sync of over 100,000 rows clashed, and its hold put a count back from 13 to 10.
- **Cause.** It was merged and split apart from the batches, against the head of that moment. The split was kept though the branch had gained its author's earlier sync.
- **Fix.** The separate merge is deleted. A large entry gets a batch of its own, like any other on top of the last.
- **Tests.** `large-sync-takes-back-landed-count`.
- **Cost.** Others' merges then waited behind a large sync, until it was [merged beside the queue](../large-entry.md) again.
