# S67: SQL stored a span of time as one moment

**Found by** the tester of clients and connectors, a model. `ALTER COLUMN began TYPE TIMESTAMP` made 22:00 of `2026-05-01 10:30-11:30`, and so did an `INSERT`. 0.3.0 does the same.

**Cause.** The end was read as an offset from UTC. Only the import and the page looked for a span, each by a rule of its own.

**Fix.** There is one rule, in `internal/data/value/span.go`. SQL applies it to what a statement writes, to a default and to a change of type. `Coerce` stays as it is, since stored histories depend on it.

**Test.** `sheets/span-of-time-is-converted-to-a-moment`.

**Cost.** In SQL too, a true offset that is later than its time, as in `2026-05-01 03:00-05:00`, needs seconds or a `T`. The time was not measured.
