# F35: a moved question leaked beside its old heading

**Found by** the tester of the fixes to imports, a model. With both `phone` and `contact-phone` in a download, the second came in the clear.

**Cause.** The import asked only if the old heading had gone.

**Fix.** It also asks if a new heading differs from a secret's only by its groups.

**Test.** `moved-question-leaks-beside-its-old-heading.sh`.

**Cost.** Another question of the same name is asked about once.
