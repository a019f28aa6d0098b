# G51: later work on an old home is put back at the new one as judged (open)

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** After a forced move and a revocation, the old home came back and took the revoked laptop's row. A colleague who had fetched it there put it on the new home's `main`.
- **Cause.** Every head that a laptop saw on a host which it took for the home counts as judged, even if it landed after the forced naming.
- **Tests.** `revoked-work-on-returned-home-is-put-back-as-judged`, which is expected to fail.

There was no time to try a fix. It must tell that work from what had landed before the move and is missing from the backup.
