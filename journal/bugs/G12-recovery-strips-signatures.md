# G12: a recovery stripped signatures

- **Found by** the first pass of testing, a model.
- **How it showed.** Mended or rescued work drew warnings, or waited as forged.
- **Cause.** Commits were copied between the laptop and the scratch database without them.
- **Fix.** They are copied as for a pack, with their signatures.
- **Tests.** `recover-strips-signatures` and `rescued-work-waits-as-forged`.
- **Cost.** None.
