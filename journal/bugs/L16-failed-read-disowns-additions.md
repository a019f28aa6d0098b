# L16: a failed read turned an addition into a setting

**Found by** the tester of the nodes' and the laptop's fixes, a model.

**How it showed.** The disk failed to describe `.tabletrail/additions` during a commit. The commit went through, and its addition then clashed with a colleague's.

**Cause.** `ownsAdditions` took any error for a copied folder.

**Fix.** Only a missing file means that. Any other error fails the command, which can be run again.

**Test.** `laptop/failed-read-turns-an-addition-into-a-setting`.

**Cost.** While there are uncommitted additions and that file can't be read, commands that only read fail too.
