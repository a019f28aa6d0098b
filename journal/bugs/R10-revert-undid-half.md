# R10, R16 and R19: reverting a commit of which rows are held

The first pass of testers, all models, found all three.

- R10: `revert` undid only the half that had landed, and exited 0. That happened after a fetch, once a curator had accepted the rest, and for a merge commit.
- R16: a member's `revert` withdrew a colleague's held row, and nobody was told.
- R19: a commit that had landed whole was refused, if it changed a definition.

`revert` looked for held rows among the review branches of the last fetch, passed over merges, never asked whose rows they were, and took any change of a definition for a held one.

It now starts from the branch's own history, which has the first commit of every split that keeps rows out of it. It asks which of the commits to be undone have a change that such a split holds. If the rows no longer wait, it says to sync first. If they are somebody else's, only a curator may go on, and their author hears of that as of a rejection.

These scripts in `testdata/faults/reviews` show it: `revert-after-fetch-undoes-half`, `revert-of-merge-leaves-its-held-rows`, `colleagues-revert-withdraws-held-rows-untold`, `revert-of-merge-withdraws-colleagues-rows` and `revert-of-landed-column-is-refused`.

Refusing curators too was tried first, but that is a use which works and has a test. `TestACuratorsRevertLetsNoOtherHeldRowsThrough` now also shows the news. Time was not measured.
