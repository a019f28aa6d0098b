# G32: a former home's work founded a recovered home, past every rule

- **Found by** the tester of the core, a model.
- **How it showed.** The new home lost its log, and was recovered. The first laptop to sync had saved a row of a locked table on the old host, and that row became `main`.
- **Cause.** On a host with no branch, everything that the laptop had to put back went in order of name and hash, judged or not. A branch with no head has no rules.
- **Fix.** A home first gets back what it had judged, with `main` as the laptop last knew it there, by any way. If it then still has no `main`, it takes nothing from a history that has had rules. That replaces the special founding of [G29](G29-first-sync-after-recovery-passed-the-rules.md).
- **Tests.** `former-homes-work-founds-recovered-home-unjudged` and `laptop-without-main-founds-recovered-home`.
- **Cost.** A laptop that knows nothing of the home's `main` must wait until another has synced.
