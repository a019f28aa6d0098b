# T8: the undoing of an old merge took its edits by hand out of the tables

Found by the tester of the operator's tools, a model. `undo` put back a merge in the older format, and the next command made that again without the edits.

`undo` now makes it again at once, and refuses if that would leave anything out. `undo-of-an-old-merge-takes-hand-edits-away.sh` shows it. Such a commit can then only be mended by another.
