# W84: the page stored a night as the next day

**Found by** the tester of clients and connectors, a model. `2026-05-01 22:00-02:00`, typed in a `DATE`, was saved as 2 May. Release 0.3.0 did that too.

**Cause.** The text reads as a moment that is midnight in UTC. SQL and imports refuse one that changes its day, but `Column.Parse`, which the page and Go programs use, didn't ask.

**Fix.** For a `DATE` it now asks `KeepsTime`, as they do.

**Test.** `internal/ui/e2e/night-becomes-the-next-day.test.js`.

**Cost.** None.
