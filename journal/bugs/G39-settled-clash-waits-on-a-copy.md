# G39: a settled clash on a side branch still waited on a copy of the home

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** Ana settled a clash of the branch `lab` with `pull stick`, as she was advised. Her next sync with that stick waited whole.
- **Cause.** G25's fix sent the home's `lab` first, which waited on the stick under Carla's name. A copy hears of `main` alone, so it took Ana's answer for meddling.
- **Fix.** The home's side branch is not sent first if it would clash on the copy. It then travels inside the laptop's own sync, as it did in 0.3.0.
- **Tests.** `copied-stick-holds-settled-clash-on-side-branch`.
- **Cost.** One trial merge when the home has news of that branch for a copy. Not measured.

In that one case the copy's rules judge the home's work on the branch together with the sync, so `most-rows` may hold it there. Telling copies of every branch of the home would end that, but would change what each laptop takes for the survey's branches.

`copied-stick-sums-a-settled-side-branch` shows that case, and is expected to fail.

## Since 0.5.0

It went with its feature: see [one judge](../one-judge.md).
