# G35: a lock that was set in a review was lost to a rename

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** A curator locked a table while a review was open. Another renamed it without having heard of that, and a member's change to it landed.
- **Cause.** The search for the commit that set the list passed over every merge.
- **Fix.** A merge that was made by hand counts as setting the list if it has other names than each of its parents.
- **Tests.** `lock-set-in-a-review-is-lost-to-a-rename`.
- **Cost.** The search reads the rules around each such merge that it meets. Not measured.
