# G127: a member landed a curator's trial by making it her main

- **Found by** the tester of the guards' fixes, a model.
- **How it showed.** She deleted her `main`, made it again on the trial branch, and synced. That lifted a lock and emptied the table.
- **Cause.** A commit doesn't name its branch, so the lander knows that a member chose it only by her merge. Here there was none.
- **Fix.** A member can't make a `main` that has a curator's commits which the survey's lacks. She must merge those. Refusing everybody a `main` at other work was tried first, and broke two tests in which a curator or an unguarded laptop makes one.
- **Tests.** `member-makes-main-from-a-curators-trial-branch`.
- **Cost.** The laptop checks this, and the lander can't, so a changed program could still do it.
