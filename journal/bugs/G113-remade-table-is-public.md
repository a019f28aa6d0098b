# G113: a table that was made again from its sealed export was public

- **Found by** the tester of the guards, a model.
- **How it showed.** A curator dropped a table and imported its export. The column became `TEXT`, and everybody wrote it in the clear.
- **Cause.** Any commit of a curator's could make a private column public.
- **Fix.** Only her revert of the sealing can. [The rule](../nothing-bared.md) covers a merge's answer too.
- **Tests.** `table-made-from-a-sealed-export-is-public`.
- **Cost.** To give a plain column the name of a private one, she first drops that and syncs.
