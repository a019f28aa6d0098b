# G69: a revoked curator's merge from the stick held the crew's earlier work

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A laptop that the home had revoked ran `merge stick/main`. Ben's earlier sync then waited at home under its owner's name.
- **Cause.** The syncs that the merge brought were dropped from the cargo, though the home would not accept it. It was never released.
- **Fix.** That of [G68](G68-merge-overtakes-a-revocation.md).
- **Tests.** `revoked-curators-merge-holds-the-crews-work`.
- **Cost.** None beyond that.
