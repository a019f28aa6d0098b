# F10: the office's work landed on a member who looked the same

**Found by** the tester of import and export, a model. With the names left out, Bea moved up to Ana's place and got her lab result. Without media, a removed photo stayed and the other went.

**Cause.** Only a row whose imported cells had changed counted as another.

**Fix.** A row with a later twin is new once its submission is edited. That missed a member who is replaced by one who looks the same, so now any row with ignored answers is. A file that has not arrived keeps the old cell only if it has the same name. See [the rule](../same-row-or-column.md).

**Test.** `ignored-name-gives-a-lab-result-to-another-member.sh`, `new-member-who-looks-the-same-gets-a-lab-result.sh` and `removed-photo-stays-and-the-kept-one-goes.sh`.

**Cost.** The office's work on such a row clashes even if the row had not moved.
