# T104: a revocation that landed after the new key made no other, and T105

**Found by** the tester of upgrades, a model.

**How it showed.** A curator had revoked a laptop offline with 0.5.0. That laptop used the spare after the upgrade's new key, and read on once the revocation had landed.

**Cause.** A key of the new program was trusted to end at any later revocation, but only the commit that revokes made another.

**Fix.** A curator's sync replaces a key if some commit has it without a revocation that has since landed. That also covers two curators' revocations that cross.

**Test.** `unsent-revocation-of-the-old-release-makes-no-key`.

**Cost.** Crossed revocations make one more key. With private columns and any revocation, each curator's sync reads the members at every change of the rules. That was not measured.

## T105

Values that are written before a curator's first sync still had the old key. A fix was built that refused to seal to such a key, and was taken out again.

- On every laptop, it would stop an offline crew from entering private values, in any survey that has ever revoked anything.
- On curators' laptops alone, as it was built, it refused the script's ordinary insert, and left the leak for everybody else.

[The refusal has since been taken](../trust-by-a-word.md), with a count in each key that also replaces the fix above.
