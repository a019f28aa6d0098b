# L18: a day ended an hour early where summer time starts at midnight

**Found by** the tester of clients and connectors, a model. In Chile, `--at 2026-09-05` and `--at 2026-09-06` both ended at 22:59:59.

**Cause.** Go turned the midnight that doesn't exist into 23:00 of the day before, and adding a day kept that hour.

**Fix.** A day starts at the first second whose local date is that day, which a search finds, and ends just before the next day starts. That also covers a midnight that comes twice.

**Test.** `laptop/day-ends-early-when-summer-time-starts`.

**Cost.** None that could be noticed.
