# F123: an import rounded a long whole number in a REAL

**Found by** the tester of the clients, a model. 9007199254740993 was stored as 9007199254740992.

**Cause.** The import called `Type.Parse` without `KeepsDigits`.

**Fix.** `parseNumber` calls both, for text and for JSON's numbers.

**Test.** `import-rounds-a-long-number-to-a-declared-real.sh` and `TestNoRowIsLostOrMisreadBesideAHeader`.

**Cost.** A number of more than 15 characters is parsed again. That was not timed.
