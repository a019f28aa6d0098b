# I10: a correction of a time's last digits was left out

**Found by** the tester of linked files, a model. It was a known issue. A time in another spelling that lacked its last digits gave only a note.

**Cause.** The spelling was taken as a sign that a program had cut the digits, but a person's correction has the same bytes.

**Tried, and undone.** Making every such time a conflict row passed `corrected-digits-are-left-out`. But GDAL writes those very bytes for a time that nobody touched, so each ordinary edit of such a row was asked about, and `.ci/own-tools` failed. The bug is open. What is left to try is to ask only if that time is the row's one change, and other rows keep their digits.
