# W51: a trade of keys goes unnoticed if two rows share a name (open)

**Found by** the tester of the page's last fixes, a model. The value goes to the row that took the key, as in 0.3.0. W42's fix passes over shared names. No fix was tried.

**Test.** `internal/ui/e2e/shared-name-raises-no-doubt.test.js`, which is expected to fail.
