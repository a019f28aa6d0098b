# T17: `verify --remote` missed lost photos

**Found by** the tester of the operator's tools, a model.

**How it showed.** It said `ok` if the lost photo was in a held row, on a side branch, or in a row that was not merged yet.

**Cause.** It searched only the laptop's working set.

**Fix.** If the host has lost any file, the check fetches, and searches each of the host's branches too. It leaves tags out, since nobody can empty a cell there, and the check would fail for good.

**Test.** `verify-says-ok-while-saved-photos-are-lost`.

**Cost.** A fetch, and a scan of each branch's tables with files, while any file is lost.
