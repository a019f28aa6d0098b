# O43: a revoked laptop used up the invitation that it was to take again

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A revoked laptop had taken a new invitation with 0.3.0. After one sync with the new release, taking it again admitted nothing.
- **Cause.** Its own branch had not heard of the revocation, so it committed a row that only uses the invitation up.
- **Fix.** A laptop writes no such row while the survey's `main`, as last fetched, has it revoked.
- **Test.** `invitation-taken-again-doesnt-admit-revoked-laptop`.
- **Cost.** None to speak of.
