# X31: an invitation vouched for a standby

**Found by** a tester of the fixes, a model, as a lead.

**How it showed.** `AWS_ENDPOINT_URL` named a copy of the server during `invite`. The curator's own sync was refused there, but the newcomer's work was called saved at the home.

**Cause.** An invitation names an address of the home, and took its endpoint from the environment unchecked.

**Fix.** `invite` takes the environment's endpoint only if the remote was last reached there.

**Test.** `invitation-vouches-for-a-standby`.

**Cost.** After the variable has changed, a curator syncs before she invites, or gives `--endpoint`.
