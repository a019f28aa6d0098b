# R106: a count with no one base is asked about under somebody who never wrote it

This is open. It is what the fix of [R82](R82-row-without-a-base-under-a-bystander.md) left.

**How it shows.** Ben's correction of a count is held. Tom rejects it, while Dan merges it and then syncs. In the review of Dan's branch, `their_author` of Ben's number is Dan. With an `INTEGER` column it is Ben.

**Cause.** `hasUnknownBase` (`conflict/authors_earlier.go`) leaves counts out of the search for an earlier writer, since a count's base is also unknown where a side has only added up to the old number. So the author comes from the commits that the branch brings.

**Test.** `reviews/count-without-a-base-is-asked-about-under-a-bystander`, which is expected to fail. No fix was tried when it was written.
