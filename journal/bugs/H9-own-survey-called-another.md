# H9: a laptop was told that its own survey was another

- **Found by** the first pass of testing, a model.
- **How it showed.** `remote set` and `join` were refused after two moves, a cut move, a lost manifest or a join from a stick. `join --from` took another survey's stick.
- **Cause.** They went by one host's former identities.
- **Fix.** A host follows every earlier home that its record of the home lists, and a recovery keeps that record. A carrier that gives its name to the home stays as a remote, with its cargo. `join --from` checks the stick's record of the home.
- **Tests.** `interrupted-move-shuts-laptops-out`, `two-moves-shut-laptop-out`, `recovered-new-home-shuts-laptop-out`, `stick-laptop-refuses-own-invitation`, `join-takes-another-surveys-stick`, and `TestALaptopThatWasClonedFromAStickKeepsItWhenGivenTheHome`.
- **Cost.** A stick that has not heard of a move is refused with an invitation from after it.

## A second look

The tester of the fixes of moves and recovery, a model, found this. `join --from` refused a stick that had not heard of a move, and took another survey's stick that named no home. An invitation now has the survey's first commit, which the clone must have. The cost above remains only for older invitations, and 0.3.0 can't read a new one. `join-refuses-own-stick-after-move` and `join-takes-another-surveys-old-stick` show it.
