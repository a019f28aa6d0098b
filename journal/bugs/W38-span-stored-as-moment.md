# W38: 9:30-10:30 was stored as 20:00

**Found by** a tester of the page's fixes, a model. The end of a span was read as an offset from UTC.

**Cause.** The fix of W16 knew only times of two digits, a colon and two digits. The parser takes more spellings.

**Fix.** Hours of one digit, and an end without a colon or without minutes, are compared in the same way.

**Test.** `internal/ui/e2e/span-stored-as-moment.test.js`.

**Cost.** None was measured. `22:00-02:00` is still read as a time and an offset, which it may well be.
