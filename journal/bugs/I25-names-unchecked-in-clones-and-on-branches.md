# I25: a long history and a side branch had no check of their names

- **Found by** a model, among the manual's caveats.
- **How it showed.** A new clone gave no warning of a forged commit under 5,001 others. `verify` gave none for a forged commit on a side branch.
- **Cause.** The clone's check had a bound for speed, and the audit read only `main`.
- **Fix.** The bound is gone. `verify` names each commit of a side branch that bears a member's name without their key. A sync doesn't, since the lander holds such a commit if it is ever merged into `main`.
- **Tests.** `TestANewCloneChecksALongHistory` and `TestVerifyFindsAFalseNameOnASideBranch`.
- **Cost.** A clone of a survey with members reads every commit, and checks a signature for each sync. That was not measured.
