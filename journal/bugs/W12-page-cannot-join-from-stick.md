# W12: the page couldn't join from a stick

**Found by** a tester of the page, a model. The guide said that it could.

**Cause.** The form had no field for `--from`.

**Fix.** It has one.

**Test.** In `internal/ui/e2e/truth.test.js`, "a survey is not started in a host's folder, and can be joined from a stick".

**Cost.** None was measured.
