# T16: tags stayed on a carrier (also Q16)

**Found by** the testers of the operator's tools and of SQL, both models.

**How it showed.** A returned home's shared tags never reached the new home, nor did a tag that was pushed to a stick. `remote remove` then dropped them.

**Cause.** A carrier's cargo was only its branches.

**Fix.** A sync with the home pushes the carriers' tags whose names the home lacks, through the usual gate. Nothing says who put a tag on a stick, and a revoked laptop may not share one. So where names are proved, a carrier's tag is listed as unshared until a member pushes it. `remote remove` refuses while a carrier has the only copy.

Refusing tags on carriers was simpler, but would have left the returned home's, and those that sticks have already.

**Test.** `returned-home-keeps-its-tags`, `tag-saved-on-a-stick-never-goes-home` and `revoked-laptops-tag-stays-on-the-stick`.

**Cost.** One swap for each tag.
