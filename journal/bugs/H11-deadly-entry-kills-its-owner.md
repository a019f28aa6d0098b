# H11: a deadly entry killed its owner and carrying laptops at every sync

- **Found by** the first pass of testing, a model.
- **How it showed.** They died at each sync until a third laptop had sent the entry to review.
- **Cause.** The syncs of carried and put-back work rehearsed nothing. And the owner's new request, with the same commits, was merged during the rehearsal of the old one.
- **Fix.** Those syncs rehearse too. An entry that has work which is being rehearsed waits for the result, and shares it.
- **Tests.** `deadly-entry-kills-carrying-laptop` and `deadly-entry-kills-owner-each-time`.
- **Cost.** None beyond those rehearsals.
