# K16: one garbled download of the manifest was called damage

- **Found by** the tester of the core, a model.
- **How it showed.** A link changed one bit, once, and any command said that the host was damaged.
- **Cause.** Packs are read a second time before they are blamed. The manifest and a shipment's list were not.
- **Fix.** Both are now, but for a manifest that is too large.
- **Tests.** `garbled-manifest-is-called-damage`. No test has the list.
- **Cost.** One more request for a file that is really damaged.
