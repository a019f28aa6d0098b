# B103: a kept site lacked a sample that a revert had restored

- **Found by** the tester of the core under faults, a model.
- **How it showed.** Ben heard of Cy's deletion of a sample, but not of her revert. When its site was kept for him against Ana's stale deletion, the sample stayed gone.
- **Cause.** A child that the keeper once had and now lacks was taken for deleted.
- **Fix.** It comes back if an [echo](../echoes-of-a-deletion.md) took it from a line that had regained it since the keeper last heard. A deletion that was not undone still stands.
- **Tests.** `kept-site-lacks-a-sample-that-a-revert-restored` and `kept-site-has-only-the-samples-whose-deletions-were-reverted`.
- **Cost.** Echoes are sought for each child that the keeper and the base both lack.
