# G1: guards went by what the laptop last knew

- **Found by** the first pass of testers, each a model.
- **How it showed.** A push passed the rules after a move of the home, a revoked laptop pushed, a stranger moved the home, and `members revoke` missed a newer laptop.
- **Cause.** Each guard asked the laptop's own head, or the `main` of its last sync.
- **Fix.** A push and a move of the home are judged by the `main` that was just read. `members revoke` fetches first, and refuses if that `main` has a way in which it would leave. The sync that brings an offline revocation revokes what was listed meanwhile.
- **Tests.** `push-after-home-moved-passes-rules`, `revoked-laptop-pushes-to-branch`, `revoked-laptop-pushes-to-main`, `revoked-curator-moves-home`, `stranger-moves-home`, `revoke-misses-newer-laptop`, `offline-revoke-misses-newer-laptop`.
- **Cost.** A revocation waits up to 10 seconds for the home, and may ask for a sync first. The sync that lands it makes one more fetch.

## A second look

The tester of the fixes, a model, found more. An offline revocation missed a laptop if it went home by a push or a stick, or if that laptop had been admitted again. Only the sync that landed it had looked, and only for unknown keys. Now every curator's sync with the home reads the history of the members, and revokes each key that was granted beside a revocation and not after it. That replaces the extra fetch. Revocations that 0.3.0 landed are left alone. While anybody has both a revoked key and a valid one, a curator's sync walks the edits of the members, which was not measured. The tests are `offline-revoke-by-push-misses-newer-laptop`, `offline-revoke-by-stick-misses-newer-laptop` and `offline-revoke-misses-readmitted-laptop`.

Such a laptop can land work until a curator has synced.

## A forced move

A revoked curator could still force a move by what his laptop last knew, and then tell the real home of it. A naming now records who made it, and the `main` that he had. A home that hears of it judges it by its own `main`, and refuses if that has taken his right away since the two parted. The test is `revoked-curator-forces-a-move`. It costs one fetch on a home that is told of a move.

Having that home name itself again would need no question, but an old home that came back could then take over from the one in use. So somebody must choose. A changed program can still write any naming, as it can any manifest.
