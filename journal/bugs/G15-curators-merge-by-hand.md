# G15: a curator's merge by hand drew a warning, or was held

- **Found by** the first pass of testers, each a model.
- **How it showed.** Laptops warned if it brought a change of the rules. A fast-forward waited.
- **Cause.** The audit heeded only reviews, and a fast-forward leaves no commit of hers.
- **Fix.** The audit heeds the proved commits that a curator's merge brings. Her merge makes a commit if a rule would hold the fast-forward.
- **Tests.** `curators-merge-draws-warning`, `curators-fast-forward-is-held`.
- **Cost.** One more commit in that case.
