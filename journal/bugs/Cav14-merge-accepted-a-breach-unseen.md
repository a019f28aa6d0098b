# Cav14: a curator's merge accepted a member's breach unseen

- **Found by** the tester of the guards, a model.
- **How it showed.** She merged a side branch, and a member's change to a locked table landed with it.
- **Cause.** Any merge of hers counted as her consent to all that it brought.
- **Fix.** Her merge into `main` is a review if a rule holds any of the work. Every other merge records that it accepts nothing, so the lander judges what it brought. That also covers a detour through her own side branch.
- **Missed at first.** [A rule of which she had not heard, or which she had not sent](G153-merge-accepted-what-it-never-asked-about.md).
- **Test.** `curators-merge-accepts-a-locked-change-unseen`. Five older scripts now answer the conflict row.
- **Cost.** Such a `merge` exits with 3, and needs `resolve --theirs` and a commit. An earlier try was taken out for that reason.
