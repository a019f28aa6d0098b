# G68: a revoked curator's merge from the stick overtook its revocation

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Dev revoked Carla's laptop on a stick. It then changed a locked table and ran `merge stick/main`. A member took it all home, and that work landed.
- **Cause.** Such a merge went before all the cargo, and only its author's address was checked. It was never released.
- **Fix.** The key that signed it must be admitted at home, and no carried tip may revoke it. The merge also keeps its turn where it can.
- **Tests.** `revoked-curators-merge-overtakes-its-revocation`.
- **Cost.** The members at each carried tip are read for each such merge, which was not timed.
