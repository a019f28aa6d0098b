# Q14: a refill changed the order of a table without a key

**Found by** the tester of SQL and the clients, a model.

**How it showed.** Rows that a refill added as 5, 10, 20, 30 read as 10, 30, 5, 20.

**Cause.** Rows that came back got their former hidden keys, and so passed the new ones.

**Fix.** They get those only if all rows then keep their order. Otherwise they get back just their IDs, as rows that were sorted anew already did.

**Test.** `refill-without-a-key-changes-the-order`.

**Cost.** One more pass over a refilled table.
