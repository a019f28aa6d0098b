# S27: an import stored a span of time as one moment

**Found by** the second tester of clients and connectors, a model. `2026-05-01 10:30-11:30` became 22:00.

**Cause.** The end was read as an offset from UTC.

**Fix.** A text that ends with two times of day, the later one last, is refused. That missed a bare hour, which is [S68](S68-span-that-ends-in-an-hour.md).

**Test.** `sheets/span-of-time-is-imported-as-a-moment`.

**Cost.** A true offset of that form needs seconds before it, or a `T`. The time was not measured.
