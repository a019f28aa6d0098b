# W29: smaller false statements at the curator's desk

**Found by** a tester of the page, a model. A preview's numbers didn't add up, a button changed nothing, and a download was offered and then refused.

**Cause.** The preview counted clashes that an answer raises among those that it leaves. The others didn't ask whether their deed could be done.

**Fix.** The preview counts raised clashes apart. "Sync to finish" is offered only while there is something to send. Download is offered for one result only.

**Test.** In `internal/ui/e2e/truth.test.js`, "two results are offered no download". The other two have no test of their own.

**Cost.** None was measured.
