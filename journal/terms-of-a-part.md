# A part never grows past its terms

A part's terms lived only in its file, and were worked out anew from each schema. So it grew whenever the file or the schema said less than before. The rule is now that a step which would widen a part stops, and says why.

| what happened | now |
| --- | --- |
| The file was gone, and `link FILE` wrote the whole survey (J17). | The link's record says whether it was whole. Otherwise the terms must be given again. |
| A table that was left out was renamed, and a new one took its name (J18). | Every name that it has had stays left out. |
| A foreign key was dropped, so a narrowing condition chose rows by itself (J19). | The refresh compares each condition's role in the file's base and in the head. |
| A stale part was copied (J20). | It is refreshed first, or not copied. |
| A row's deletion stayed in the WAL (Cav38). | A refresh of a part ends with a checkpoint. |

I considered keeping the terms in the link's record, and making a missing part again from those. They would have to follow renames with no file to say from where, and a record of 0.5.0 has none. I also considered storing each condition's role. The file's base already tells it, for old files too.

A new table that copies a left-out one under a name never used before still enters a part that has no `--only`. Nothing ties the two.
