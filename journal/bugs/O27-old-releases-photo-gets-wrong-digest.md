# O27: a photo that 0.3.0 had sent got a wrong digest

- **Found by** the tester of landing and format 4, a model, and by the promise checker. Format 4 brought it in, and no release had it.
- **How it showed.** An upgraded laptop finished an upload that 0.3.0 had begun, or a recovery named a shipment of 0.3.0's. Every other laptop then called the photos damaged.
- **Cause.** A shipment's list began with the format's number. Both paths encode the list anew to get its digest, so they hashed a 4 where the host has a 3. Salvaging did so too, and passed over the shipment.
- **Fix.** The list keeps version 3, since its layout has not changed. No other file is encoded anew under an old name: packs and indexes get new random names, and a joined file's name has its digest.
- **Tests.** `photo-begun-by-old-release-is-damaged` and `recovery-damages-old-releases-photos`. `.ci/upgrade` now attaches photos too.
- **Cost.** None.
