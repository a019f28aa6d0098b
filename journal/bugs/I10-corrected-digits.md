# I10: a correction of a time's last digits was left out

**Found by** the tester of linked files, a model. It was a known issue. A time in another spelling that lacked its last digits gave only a note.

**Cause.** The spelling was taken as a sign that a program had cut the digits, but a person's correction has the same bytes.

**Tried, and undone.** Making every such time a conflict row passed `corrected-digits-are-left-out`. But GDAL writes those very bytes for a time that nobody touched, so each ordinary edit of such a row was asked about, and `.ci/own-tools` failed.

**Fix.** Such a time is a conflict row if it is its row's one change, unless each of several rows was written (`takeCorrectedTimes`).

**Test.** `corrected-digits-are-left-out` and `TestATimeThatIsARowsOneChangeIsAskedAbout`.

**Cost.** A needless question if GDAL writes back some rows unchanged. A correction beside another edit of its row is still left out, since the file is then just as GDAL leaves it after that other edit alone. That is J66, which `corrected-digits-beside-another-edit-are-left-out` shows. It ended when [the first trial became the rule](../linked-files-wait.md).
