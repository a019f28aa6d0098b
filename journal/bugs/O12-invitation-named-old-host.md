# O12: after a move, invitations named the old host

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The person joined a carrier.
- **Cause.** `invite` took `origin`.
- **Fix.** It takes the survey's home.
- **Tests.** `invitation-after-move-names-old-host`.
- **Cost.** None.
