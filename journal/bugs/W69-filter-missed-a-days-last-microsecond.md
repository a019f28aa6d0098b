# W69: the filter for a whole day missed its last microsecond

**Found by** a model that read the fix of W16.

**Cause.** The day ended at 23:59:59.999999, but a `TIMESTAMP` has nanoseconds.

**Fix.** It ends at its last nanosecond.

**Test.** The filters in `internal/ui/e2e/doubtful.test.js`.

**Cost.** None.
