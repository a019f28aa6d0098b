# F33: a secret that had moved stopped every new question

**Found by** the tester of the fixes to imports, a model. Each later question of the form stopped the feed.

**Cause.** Nothing recorded that the user had answered for a lost secret.

**Fix.** A download's record lists them. One is settled by `--same-as not-secret`, or by naming a new secret. Asking only on the night that it leaves was rejected, since it may come back later under another name.

**Test.** `secret-that-has-moved-stops-every-new-question.sh` and `TestALostSecretIsAskedAboutOnce`.

**Cost.** A secret that left the form under 0.5.0 may be asked about once, at the next new question.
