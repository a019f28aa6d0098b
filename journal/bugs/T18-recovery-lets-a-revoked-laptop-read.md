# T18: a recovery let a revoked laptop read an encrypted host again

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Ben was revoked after a backup, and Cat on the restored host. A member's recovery then let Cat read what had been saved since.
- **Cause.** The member's key and the home's were rivals, and she wrote with her own, which Cat had. The home's was no safer, since Ben had that.
- **Fix.** A laptop whose key would undo a curator's revocation at the home first makes one that holds both, and shuts out both. Waiting for a curator was rejected, since the member may have the only copy of lost work.
- **Tests.** `recovery-lets-a-revoked-laptop-read-again`.
- **Cost.** A laptop that was admitted only on the restored host may lack the new key until a curator has synced.
