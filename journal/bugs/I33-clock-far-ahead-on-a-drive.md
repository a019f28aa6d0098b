# I33: a clock that is far ahead has a drive's later times refused (open)

The project's own records had it. Its script is `clock-far-ahead-spoils-later-dates-on-a-drive`.

A drive has only the laptops' clocks. Take these two histories, which both begin with a landing in January.

1. In February a laptop whose clock says December reads the drive. In March a laptop with a right clock lands work.
2. In December a laptop with a right clock reads the drive. Then one whose clock has stood still since March lands work.

The drive's files are the same in both, and so is all that the lander and a later reader can see. But June has that work in the first, and lacks it in the second. So any rule that answers for the first is wrong in silence for the second. Dropping the note once two laptops contradict it only makes the second history need two such clocks.

The refusal therefore stays. It says why, and the manual names the file to delete once a person knows which clock was wrong.
