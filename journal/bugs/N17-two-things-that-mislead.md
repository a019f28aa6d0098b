# N17: `decimal_sum` gives text, and a JSON Lines row's default depends on other rows (open)

**Found by** the tester of clients and connectors, a model.

`HAVING decimal_sum(cost) > 50` compares text with a number, as it does in SQLite. A new row of a JSON Lines file that leaves a member out gets NULL if another object has that member, and the default if none has. Neither breaks a promise, and no fix was tried.

**Test.** None.
