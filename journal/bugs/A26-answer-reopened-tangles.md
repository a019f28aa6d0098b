# A26: an answer about one cell reopened settled tangles

The model that made the checks stricter found it, in the upgrade's crowd.

**How it showed.** In a review of four branches, each answer for the sites made the tangles of the plots ask again.

**The cause.** A statement's answers are given again whenever an earlier turn changes. If any other conflict row of that turn had changed, only those about single cells and rows stood.

**The fix.** An answer to a tangle stands too, if both of its sides are as they were, and it leaves the turn's other conflict rows alone. Answers about constraints and definitions still ask again, since their rows don't show all that they change.

**Tests.** `answer-reopens-settled-tangles`.

**The cost.** None.
