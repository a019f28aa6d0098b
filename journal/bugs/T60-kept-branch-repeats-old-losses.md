# T60: merging `before-upgrade` destroyed colleagues' work (also T68)

**Found by** the tester of the operator's tools, a model.

**How it showed.** A review that was open at the upgrade was made again, and kept Cy's herons, which 0.5.0 had lost. The merge of `before-upgrade` then lost them again. That branch also never counted as merged, and a second merge brought back a row that had been deleted since (T68).

**Cause.** The edits by hand were taken to be the old working set less the new merge. That difference has every change of the rules in it. And nothing recorded that it had been applied.

**Fix.** The branch's first commit is now the old merge without its edits, told from that merge's own record (`conflict/reopen_edits.go`). That is its played tables, or its first ones if it has no answer, or else its list of edited cells. The list is of no use before format 5, or after a change of the schema. The new merge then stands in only if both opened alike and all answers were to cells. Otherwise the merge of the branch is refused, as is that of a branch which 0.5.0 made. The commit that takes the edits names the branch's head in a field, which `merge` and `branch -d` look for.

**Not taken.** To go from the old merge's first tables in every case would repeat what its answers did under the old rules.

**Tests.** The scripts `merge-of-before-upgrade-*` and `second-merge-of-before-upgrade-revives-a-row`.

**Cost.** Those refusals. An edit of a cell that an answer had written is asked about. A merge of the branch that changes nothing still makes a commit.
