# W22: starting a survey in the host's folder stopped everybody from joining

**Found by** a tester of the page, a model. `join` then took the host for a laptop's copy.

**Cause.** `Init` didn't look for a host in its folder.

**Fix.** It refuses a folder that holds a survey's manifest, in the page and on the command line.

**Test.** In `internal/ui/e2e/truth.test.js`, "a survey is not started in a host's folder".

**Cost.** None was measured.
