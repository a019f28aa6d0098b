# O6: a member converted the home

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** An upgraded member ran `remote home origin` or `remote recover`. Every laptop with the old release was then shut out, the curator's too.
- **Cause.** The check took a marked home for an upgraded one, and `remote home` marked it just before its swap. A recovery swapped without the check.
- **Fix.** The check goes by the host's role and by whether this laptop has ever seen format 4 there. `remote home` asks before it changes anything. A recovery asks too, by the rules that the laptop last saw, since the host may be empty.
- **Tests.** `member-converts-home-by-naming-it` and `member-converts-home-by-recovering-it`.
- **Cost.** Until the conversion, an upgraded member can't recover the home. A curator or an old laptop can.
