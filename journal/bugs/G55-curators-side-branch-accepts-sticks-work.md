# G55: a curator who brought her own branch up to date let a stick's locked changes through

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** She had a member's change from `sync stick`, and ran `merge main` on a branch of her own. The change landed unasked.
- **Cause.** The fix of G41 took every merge by hand for an acceptance of the cargo that it brought. The graph can't tell `merge main` from `merge stick/main`.
- **Fix.** A merge that names a carrier's branch records that, and only such a merge takes the place of cargo.
- **Tests.** `curators-side-branch-accepts-the-sticks-work`.
- **Cost.** One more field in such a commit. A merge of a stick's commit by its hash accepts nothing that is in the cargo.
