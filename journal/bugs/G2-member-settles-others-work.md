# G2: any member could settle or erase others' waiting work

- **Found by** the first pass of testing, a model.
- **How it showed.** A member merged a copy of a colleague's review branch, or synced onto that branch, and the held value was gone.
- **Cause.** The only guard was on the laptop, and compared exact heads.
- **Fix.** The lander and the push look at who went on from waiting work. Unless its author or a curator had a hand in that, a sync waits whole on a branch of its own, and a push is refused. Work that could land by itself is not guarded. A review branch takes no sync, and only a curator's push.
- **Tests.** `member-settles-others-held-row`, `member-rewrites-review-branch`, `member-withdraws-others-held-row` and `TestAMemberWhoWritesOverWaitingWorkWaitsBesideIt`.
- **Cost.** A crew member who builds on a colleague's waiting work now waits on a branch of her own, even if she has settled the clash by a pull.

The simulation's members merge others' review branches, which the program refuses. Its auditor had to learn that such a sync now waits whole.

## Three more ways

The tester of landing and format 4, a model, found them.

- **A member settled an earlier commit of a sync that waits whole.** Only the heads of review branches were guarded. An answer or a merge by name now counts for the author's earlier commits too. `member-settles-earlier-commit-of-waiting-sync` shows it.
- **Any later commit of a curator or of the author let a member's answer land.** Once another member has answered, only a curator's review or merge of that does. `unrelated-commit-lets-members-answer-land` shows it. The cost is that work which builds on such an answer waits with it, even a curator's.
- **A crew member typed over the held value, which she had from a stick, before she heard of the hold.** Her work was joined with the hold as if it were the author's last word. An edit that replaces or deletes a value which somebody else wrote in a held row now waits whole, as a revert does. An addition, or an edit of another cell, goes on as before. `crew-members-edit-erases-held-value` shows it. The cost is that all of her sync waits.

## One rule for writing over

A later tester, a model, showed four more ways: typing over the value in an open merge, adding to a count and then setting it, a column added between the two edits, and an earlier commit of a sync that waits whole. A held deletion could be replaced too, and a held value went with its dropped column.

The check had compared values, in tables of one definition, for commits with one parent. It now goes by history: an edit writes over waiting work if it sets a cell in which it had somebody else's waiting write. A cell is known by the IDs of its table and column, and through any change of key. A merge's edits are its answers, and what was typed while it was open. A commit that both adds to a count and sets it counts as setting it.

The tests are `edit-in-merge-erases-held-value`, `addition-then-edit-erases-held-count`, `edit-after-new-column-erases-held-value`, `edit-over-earlier-commit-erases-waiting-value`, `answer-erases-held-value` and `other-edits-erase-held-work`. More such syncs wait whole, and the lander makes a member's settled merge again if it builds on a colleague's waiting work. Time was not measured.
