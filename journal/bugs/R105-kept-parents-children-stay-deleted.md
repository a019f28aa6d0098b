# R105: a kept parent's children stay deleted

This is open. It was a known issue without a test, and its finder is not recorded here.

**How it shows.** Ben deletes the weir, and its samples go by cascade. Ana has edited the weir, so the site and the samples wait. A curator keeps the weir with `resolve --ours`, and the samples leave `main`. The review says "3 deleted", but neither it nor a conflict row names the samples.

**Cause.** An answer settles only its own conflict row. Nobody else changed the samples, so their deletion merges.

**Way round.** `review --reject` keeps both. After the review, `restore --from REV samples` puts that table back.

**Test.** `reviews/kept-parents-children-stay-deleted`, which is expected to fail. It passes if the samples stay, or if the review names them. No fix was tried when it was written.
