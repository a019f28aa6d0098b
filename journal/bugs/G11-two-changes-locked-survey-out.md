# G11: two curators' changes together locked the survey out

- **Found by** the first pass of testers, each a model.
- **How it showed.** One revoked her laptop, and the other stepped down.
- **Cause.** Only a laptop's own commit was checked for a way in.
- **Fix.** A sync or a push that writes the rules or the members is tried on those of `main`. If no curator would have a laptop, those tables' changes wait.
- **Tests.** `two-changes-lock-survey-out`.
- **Cost.** None to speak of.
