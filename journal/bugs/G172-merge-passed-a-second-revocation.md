# G172: a curator's merge passed a second revocation

- **Found by** a tester of the fixes, a model.
- **How it showed.** She accepted a side branch's work of Ana, who was revoked. Work of Ben, whom a colleague had just revoked, landed with it.
- **Cause.** [The merge's list of known breaches](G153-merge-accepted-what-it-never-asked-about.md) named the rule and the table, but not the work that was in doubt.
- **Fix.** The rule of names finds every commit in doubt, and the merge lists them. Any other holds the merge. The breach's reason would not do, since it names only the first.
- **Tests.** `curators-merge-passes-a-second-revocation`.
- **Cost.** 8 bytes for each such commit. A backlog is judged to its end even once it is known to wait.
