# F30: an upgrade made a feed's times text

**Found by** the tester of the fixes to imports, a model. An unchanged download made a `TIMESTAMP` column `TEXT`, where corrected times sorted before all others of their day.

**Cause.** The fix of F4 judged cells that 0.5.0 had already taken. The office's cells kept a space where the server's have a T.

**Fix.** A download's record now says that it kept codes. If an earlier one doesn't, and the last download had the same value in the same row, the column goes on reading such cells. Without that mark, a server's edit from `7` to `007` would look the same. When a column does become `TEXT`, the office's times get the T and a Z.

**Test.** `upgrade-makes-a-feeds-times-text.sh` and `TestCorrectedTimesSortWithTheServersInSummer`.

**Cost.** A feed that 0.5.0 began reads its download once more. If it has such cells, it reads it a further time and adds up its past twice.
