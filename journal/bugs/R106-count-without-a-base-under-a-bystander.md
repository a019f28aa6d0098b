# R106: a count with no one base was asked about under somebody who never wrote it

It is what the fix of [R82](R82-row-without-a-base-under-a-bystander.md) left.

**How it showed.** Ben's correction of a count is held. Tom rejects it, while Dan merges it and then syncs. In the review of Dan's branch, `their_author` of Ben's number was Dan. With an `INTEGER` column it was Ben.

**Cause.** `conflict/authors_earlier.go` left all counts out of the search for an earlier writer, since a count's base is also unknown where a side has only added up to the old number. So the author came from the commits that the branch brings.

**Fix.** The merge keeps the base as it was before it marked such counts, in `Input.Unexposed`. A count that is unknown there too gets the same search as any other cell. The others are left out as before.

**Limit.** If that base has the row under another key, or no commit wrote the very number, the author still comes from the commits that the branch brings.

**Test.** `reviews/count-without-a-base-is-asked-about-under-a-bystander`.

**Cost.** A merge reads one row of the base for each clashing count whose base is unknown. That was not measured. Nothing stored changes.

**Rejected.** Searching for every count would name whoever first wrote the old number, where Ben empties a tally and counts back up to it in one commit.
