# G26: two curators' changes still locked the survey out

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** One revoked her laptop, and the other stepped down, in a sync with a held row or in work that was put back.
- **Cause.** A lock-out was looked for only if there was no other breach, and never in work that goes back as judged.
- **Fix.** It is looked for beside other breaches too.
- **Tests.** `held-row-lets-lock-out-through`.
- **Cost.** None to speak of.
- **Left.** The second case is open: `put-back-locks-survey-out`.
