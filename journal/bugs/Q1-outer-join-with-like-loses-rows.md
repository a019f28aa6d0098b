# Q1: an outer join with a LIKE lost its unmatched rows

**Found by** the tester of SQL and the clients, a model.

**How it showed.** `sites LEFT JOIN counts ON ... AND species LIKE 'may%' ESCAPE '!'` gave only the sites that had a match.

**Cause.** SQLite offers a scan two bounds in `NOCASE` for such a pattern. The scan said that it would decide both. SQLite then left the `LIKE` out of the `ON`, and applied it after the join.

**Fix.** The scan still uses a bound in `NOCASE`, but always has SQLite check it too.

**Test.** `left-join-with-like-escape-loses-rows`. The random comparison with SQLite now has `ESCAPE` and `COLLATE` in its patterns, and 2 of its 40 seeds fail on the old code.

**Cost.** One more comparison for each row within such a bound.
