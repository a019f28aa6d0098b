# D11: one garbled download had a recovery drop a sound pack

- **Found by** a later tester of the operator's tools, a model.
- **How it showed.** `remote recover` reported damage on a sound host, and cleanup then deleted the pack.
- **Cause.** One reading was taken for proof.
- **Fix.** A download that is missing or fails its checksum is made twice, as in [K2](K2-damaged-lander-sets-work-aside.md).
- **Tests.** `garbled-download-makes-recovery-drop-saved-work`.
- **Cost.** A damaged file is read twice.

## A link that garbles both downloads

The tester of landing and format 4, a model, showed that reading twice only made the loss rarer. A recovery now lists the packs that it couldn't read in a field of their record. Cleanup keeps them, and each later recovery tries them again. `twice-garbled-download-makes-recovery-drop-saved-work` shows it. The cost is that a pack which is really damaged stays on the host for good.
