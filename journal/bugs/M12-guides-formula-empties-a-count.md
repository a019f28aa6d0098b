# M12: the upgrade guide's formula emptied a count

- **Found by** the first pass of testing, by a model.
- **How it showed.** `value = ours + theirs - base` gave NULL where the count had been NULL.
- **Cause.** The guide forgot that SQL's arithmetic passes NULL on.
- **Fix.** The guide's statement counts an empty cell as 0.
- **Test.** `upgrade-guides-formula-empties-a-count`, which reads the statement from the guide.
- **Cost.** None.
