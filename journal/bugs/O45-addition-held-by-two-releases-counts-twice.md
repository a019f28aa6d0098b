# O45: an addition that two releases held counted twice

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** 0.3.0 held a sync. The backup from before the upgrade was restored, and the new release held it again. Accepting both added twice.
- **Cause.** The new release stamps the commits of a split, so the two splits had different hashes.
- **Fix.** That of [O47](O47-addition-held-twice-counts-twice.md). Leaving such a split unstamped was weighed, but would have mended only this case.
- **Tests.** `held-addition-counts-twice-after-upgrade-and-restore`.
- **Cost.** As for O47.
