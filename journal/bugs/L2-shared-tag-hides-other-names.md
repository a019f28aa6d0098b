# L2: a shared tag hid a date, a hash or a remote's branch

**Found by** the first pass of testing, a model. `--at 2026-05-04` gave the rows of a tag of that name. A shared tag `main` made everybody's `merge main` fail, for good.

**Cause.** Tags were looked up first, and were compared only with this laptop's branches and tags.

**Fix.** `main` and `REMOTE/NAME` never mean a shared tag, and no new tag may be called `main`. A shared tag that also reads as the date or hash of another commit is ambiguous. That starts at seven characters, since a tag `2025` would start some hash in most long histories.

**Test.** The four `laptop/shared-tag-*` scripts.

**Cost.** A tag that is named for a date is mostly read as `origin/2026-05-04` now.
