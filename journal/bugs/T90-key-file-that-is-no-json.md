# T90: a signing key that was no longer JSON went unseen

**Found by** a tester of the fixes, a model.

**How it showed.** As in [E20](E20-flipped-bit-in-the-signing-key.md), with the damage outside the digits.

**Cause.** That fix knew only a key that doesn't match.

**Fix.** A file that can't be understood gives the same error.

**Test.** `broken-json-in-the-laptops-key-goes-unseen`.

**Cost.** None.
