# G135: an approval that corrected the key covered an unseen edit

**Found by** the tester of the clients, a model.

**How it showed.** It landed over a count that the curator had never seen.

**Cause.** Approvals were found by key, so that row looked new.

**Fix.** They are found by the row's ID.

**Test.** `approval-with-a-new-key-covers-an-unseen-edit`.

**Cost.** One more pass over a curator's changes to a table with a `frozen` rule.
