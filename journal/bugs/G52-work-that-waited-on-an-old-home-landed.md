# G52: what waited on an old home landed at the new one

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A revoked laptop's waiting work was carried before the revocation, and a held value before the one that it had clashed with.
- **Cause.** The old home's tips were sent in the graph's order.
- **Fix.** Those that its `main` has go first.
- **Tests.** `revoked-work-that-waited-on-old-home-lands`, with both cases.
- **Cost.** None.
