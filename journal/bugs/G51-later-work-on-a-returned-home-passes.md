# G51: later work on an old home was put back at the new one as judged

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** After a forced move and a revocation, the old home came back and took the revoked laptop's row. A colleague who had fetched it there put it on the new home's `main`.
- **Cause.** Every head that a laptop saw on a host which it took for the home counted as judged, even if it landed after the revocation.
- **Fix.** If a home that has been moved has stricter rules than a lost `main` knew, only what had landed before the commit that made them stricter is put back as judged (`remote/former_home.go`). The rest follows as ordinary work.
- **Tests.** `revoked-work-on-returned-home-is-put-back-as-judged` and `returned-home-is-believed-up-to-the-revocation`.
- **Cost.** Work with no known time of landing, as from a stick, is then judged again, and may wait. So may work that landed in the same second.

This compared the old home's time of landing with the curator's clock, which caused [G66](G66-fast-clock-lets-revoked-work-in-from.md). Its fix has since replaced this one, and the second test.
