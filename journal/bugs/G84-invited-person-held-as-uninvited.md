# G84: after a restore, an invited person was held as uninvited

- **Found by** the tester of forks, a model.
- **How it showed.** A fork had both Cy's invitation and her join, and its review said that the survey lists no such invitation.
- **Cause.** Names were checked against the restored home's members alone.
- **Fix.** Work that is doubted on `main` is tried again with the keys that proved curators added among its own commits, as the audit already did. That only adds. It changes no key that the home lists, and adds none for somebody whom the home has shut out.
- **Tests.** `fork-with-an-invitation-is-called-forged`.
- **Cost.** None for work that passes at the first try.

## A fork that nobody could review

The same cause could lock a survey out. If its curator or her laptop was new since the backup, and the fork clashed, every sync waited for a review that the home let nobody make.
Those additions, with those to the curators, now count for whoever takes that fork by name, and for a sync that has all of it. They don't count for rejecting it, or for other work, since `main` would then have a curator's act without the commit that made her one.

Landing the fork's rules and members first would have needed a split of a lost `main`, which [one judge](../one-judge.md) had just got rid of.
The tests are `clashing-fork-is-reviewed-by-its-own-curator` and `forks-curator-whom-the-home-has-revoked`.
