# F80: a nested row lost its old answer when its parent moved up

**Found by** a tester of the fixes, a model. After a renaming, Ana was removed, and Bea's visit moved up with no weight.

**Cause.** The fix of F71 guessed that a row had been deleted if none of its siblings was replaced.

**Fix.** That guess is gone. A row that leaves a submission which is still there may be anywhere, so its old answers clash (`mayBeElsewhere`).

**Test.** `spared-answer-is-lost-when-its-member-moves-up` and `answer-is-lost-when-a-member-moves-up-at-the-renaming`.

**Cost.** Removing a household's last member clashes too, if she has an answer under an old heading.
