# W7: a cancelled revoke was called done

**Found by** a tester of the page, a model. The revoking was on the laptop alone, so the stolen laptop's work still landed.

**Cause.** The dialog replaced the action's own message with a general one.

**Fix.** The action's message stays. Admit chooses no laptop by itself if there are several or it was revoked, and revoking one laptop names it.

**Test.** In `internal/ui/e2e/truth.test.js`, the last test, and the first of `members.test.js`.

**Cost.** None was measured.
