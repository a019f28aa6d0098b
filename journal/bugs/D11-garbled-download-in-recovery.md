# D11: one garbled download had a recovery drop a sound pack

- **Found by** a later tester of the operator's tools, a model.
- **How it showed.** `remote recover` reported damage on a sound host, and cleanup then deleted the pack.
- **Cause.** One reading was taken for proof.
- **Fix.** A download that is missing or fails its checksum is made twice, as in [K2](K2-damaged-lander-sets-work-aside.md).
- **Tests.** `garbled-download-makes-recovery-drop-saved-work`.
- **Cost.** A damaged file is read twice. A link that garbles one file both times still misleads a recovery.
