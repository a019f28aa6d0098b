# G1: guards went by what the laptop last knew

- **Found by** the first pass of testers, each a model.
- **How it showed.** A push passed the rules after a move of the home, a revoked laptop pushed, a stranger moved the home, and `members revoke` missed a newer laptop.
- **Cause.** Each guard asked the laptop's own head, or the `main` of its last sync.
- **Fix.** A push and a move of the home are judged by the `main` that was just read. `members revoke` fetches first, and refuses if that `main` has a way in which it would leave. The sync that brings an offline revocation revokes what was listed meanwhile.
- **Tests.** `push-after-home-moved-passes-rules`, `revoked-laptop-pushes-to-branch`, `revoked-laptop-pushes-to-main`, `revoked-curator-moves-home`, `stranger-moves-home`, `revoke-misses-newer-laptop`, `offline-revoke-misses-newer-laptop`.
- **Cost.** A revocation waits up to 10 seconds for the home, and may ask for a sync first. The sync that lands it makes one more fetch.
- **Left.** A naming of the home is not signed. So a revoked curator who can't reach the home, and hasn't heard of the revocation, can force a move. An offline revocation that goes home by a stick or a `push` is not looked at again.
