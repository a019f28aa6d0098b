# H62: a backdated commit changed what a past date answered

- **Found by** the tester of the core, a model.
- **How it showed.** `TABLETRAIL_DATE=... sync -m` gave the landing that time too, so a moment before the sync showed its rows.
- **Cause.** The variable was preferred to the host's clock.
- **Fix.** A bucket's own clock always dates a landing.
- **Tests.** `backdated-commit-changes-a-past-date`.
- **Cost.** None.

A folder has no clock but the laptop's, and there the variable still stands for that, as the manual now says. That is the open part of [H12](H12-past-date-changes.md). Tests and the tool that ages a survey rest on it.
