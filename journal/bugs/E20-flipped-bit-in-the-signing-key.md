# E20: a flipped bit in the signing key went unseen

**Found by** the tester of the operator's tools, a model.

**How it showed.** A reader's `reveal` gave NULL, and `verify` said `ok`.

**Cause.** The file had a bare seed, and any seed makes a key.

**Fix.** It has the public half too, which an older file gets when it is first read. A key that doesn't match is an error that names the file, in `reveal`, in `verify` and wherever a key is needed.

**Test.** `flipped-bit-in-the-laptops-key-goes-unseen`.

**Cost.** Damage from before the upgrade can't be told.
