# G26: two curators' changes still locked the survey out

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** One revoked her laptop, and the other stepped down, in a sync with a held row or in work that was put back.
- **Cause.** A lock-out was looked for only if there was no other breach, and never in work that goes back as judged.
- **Fix.** It is looked for beside other breaches too. Work that is put back, and that would lock the survey out, is judged by the rules like any sync, so its change of the curators waits.
- **Tests.** `held-row-lets-lock-out-through`, `put-back-locks-survey-out`.
- **Cost.** In that case a rule may hold other rows that had landed before the restore. Time was not measured.
