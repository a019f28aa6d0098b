# I10: a correction of a time's last digits was left out

**Found by** the tester of linked files, a model. It was a known issue. A time in another spelling that lacked its last digits gave only a note.

**Cause.** The spelling was taken as a sign that a program had cut the digits, but a person's correction has the same bytes.

**Fix.** The guess is gone, and every such time is a conflict row. Digits stay unasked only where nobody could have seen them: a time in a GeoPackage, and an integer that a data frame has read as a real.

**Test.** `corrected-digits-are-left-out`.

**Cost.** Editing a row of a `.sqlite` file in QGIS asks about its time, if that is finer than a millisecond.
