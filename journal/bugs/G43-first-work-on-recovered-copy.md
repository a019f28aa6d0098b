# G43: the first work on an emptied copy of the home passed every rule

- **Found by** the tester of the fixes of restores, a model.
- **How it showed.** A stick began as a copy of the home's files, and was emptied and recovered. The first member to sync or push there had his row land at home, though its table was locked or he was revoked.
- **Cause.** A copy notes its `main` as the home's before that first changes. With no `main` it noted nothing, so the next swap noted the member's head, which was then put back at home as judged work.
- **Fix.** The swap that gives a copy its `main` again notes only the survey's first commit as the home's. Laptops then tell it what they know, as they do any carrier.
- **Tests.** `first-work-on-recovered-copy-lands-as-judged`, also with `CASE=revoke` and `CASE=push`.
- **Cost.** That swap walks `main`'s first parents once. It was not measured.
