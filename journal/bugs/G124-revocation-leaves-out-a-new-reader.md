# G124: a revocation shut out a reader and a spare that were added meanwhile

- **Found by** the tester of the guards' fixes, a model.
- **How it showed.** One curator revoked a member offline while another added a reader and a spare. Neither could open any later cell.
- **Cause.** Since G112's fix every revocation makes a key, for the holders that its laptop knows. Nothing replaced a key that a holder lacked.
- **Fix.** A curator's sync makes a key for all holders if any lacks the newest. Handing on the crossed key was rejected, since only `readers add` may give the past away.
- **Tests.** `revoking-a-non-reader-shuts-out-a-new-spare`. `new-reader-lacks-a-crossed-key` shows the cost below, and is expected to fail.
- **Cost.** Cells sealed to the crossed key before that sync stay shut to the newcomers until they are added again, which each curator's sync asks for. Undoing G112's fix would avoid that, but its leak was worse.
