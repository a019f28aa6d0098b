# O67: after a restore at a new address, what a stick showed to have landed was judged again

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A row that a curator had accepted was held again, and the syncs that built on it waited.
- **Cause.** A home that was named in another's place ignored what carriers had heard, since that might be a rival's `main`.
- **Fix.** A home that was named by force believes it, as the forced naming itself does. G51's check keeps out what a returned home has let pass since.
- **Tests.** `stick-after-restore-elsewhere-is-judged-again`.
- **Cost.** None was measured.
