# G75: a curator's `merge stick/main` accepts nothing if it is carried from another branch

- **Found by** the tester of the fixes of guards, a model.
- **Rank.** 3. 3d332976 has it too. 0.3.0 (0.3.0) also fails the control.
- **How it shows.** Mal changes a locked table, and syncs with the stick. Carla runs `merge stick/main`, and syncs with the stick. Ben, who is on `north`, takes both home in one sync. Mal's row is held, Carla's merge lands without it, and she must review it again. If Ben is on `main`, it lands. It is also held if Carla herself syncs a side branch before `main`.
- **Promise.** P54, P68. review.md: "her `merge stick/main` accepts the stick's work, unless that reaches the home first by itself". Here one sync has both.
- **Cause.** `withoutMerged`, `curatorsMerges` and `withMerge` in `land/carry_merged.go` look only at the loads for `s.branch`, though a sync carries every branch.
- **Script.** `guards/curators-merge-from-the-stick-is-held-if-carried-from-a-side-branch.sh`.
- **Likeliest cure.** Run them for each shared branch in the cargo. For Carla's own unsent merge, leave the loads that it accepts behind until she syncs that branch.

It was open in 0.4.0. No fix was tried, since the cure reshapes `carry_merged.go` for every branch, and there was no time to test that.

## Since 0.5.0

It went with its feature: see [one judge](../one-judge.md).
