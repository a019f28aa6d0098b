# G6: real breaches were dropped beside a commit that was no suspect

- **Found by** the first pass of testers, each a model.
- **How it showed.** A curator's rename in the same sync let a member pass `locked`. An edit in an open merge undid a revocation.
- **Cause.** A breach was matched to a suspect's tables by their last name alone. An edit in a merge was seen only if it differed from every parent.
- **Fix.** Tables are matched by their names and IDs, before and after. A member's merge that had conflict rows is made again, and what differs from that is her edit.
- **Tests.** `rename-in-backlog-passes-lock`, `open-merge-undoes-revocation`.
- **Cost.** One more merge for each such commit, when a sync with a breach is judged. Not measured.
