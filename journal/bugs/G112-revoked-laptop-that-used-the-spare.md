# G112: a revoked laptop that had used the spare read on

- **Found by** the tester of the guards, a model.
- **How it showed.** `readers recover` was run on a laptop, which was later revoked. It read every later value.
- **Cause.** A revocation made a new key only for the groups that listed the laptop, and a recovery lists nothing.
- **Fix.** Every revocation makes a new key for every group. Listing the laptop was rejected, since a recovery runs offline and in any copy, and only a curator can change that list.
- **Tests.** `revoked-laptop-that-used-the-spare-reads-on`.
- **Cost.** A revocation adds a row for each reader's laptop. A copy that reads by a recovery must recover again after it.
