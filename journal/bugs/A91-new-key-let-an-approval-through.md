# A91: a new key let an approval cover an unseen edit

- **Found by** the tester of reviews, a model.
- **How it showed.** A curator approved a visit, accepted a review, and renumbered the visit. The approval landed over a count that she had not seen.
- **Cause.** An approval whose key an earlier look didn't know was taken for one that came later.
- **Fix.** That guess is gone. An approval is sound only if the look vouches for it, or a later commit of hers gives it. What is known follows her new keys.
- **Tests.** `new-key-after-a-review-lets-an-approval-through`.
- **Cost.** Beside an approval that waits, a sound one also waits if it was given or renumbered inside a merge.
