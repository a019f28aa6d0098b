# Q9: the history took minutes after an accepted key correction

**Found by** the tester of SQL and the clients, a model.

**How it showed.** `trail_history_TABLE` took time in the square of an accepted sync's rows.

**Cause.** A claim that had lost nothing was nil, which also meant that it had not been read.

**Fix.** A claim that has been read is never nil.

**Test.** `history-hangs-after-an-accepted-key-correction`.

**Cost.** None.
