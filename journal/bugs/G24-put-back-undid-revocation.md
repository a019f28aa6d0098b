# G24: putting back lost work let a revoked person in again

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** The backup lacked Ben's second laptop. He was revoked after the restore, and was active once that laptop was put back.
- **Cause.** A revocation marks only the rows that it sees, as in G1.
- **Fix.** The same as for G1: a curator's sync revokes what was granted beside a revocation.
- **Tests.** `put-back-undoes-revocation`.
- **Cost.** See G1.
- **Left.** That laptop can land work until a curator has synced.
