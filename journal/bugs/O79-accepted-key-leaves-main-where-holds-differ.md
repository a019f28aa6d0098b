# O79: an accepted key leaves `main` if the other hold gave the row another key

This was open in 0.4.0. It is what the fix of [O61](O61-accepted-addition-leaves-main-after-restore.md) left.

**How it shows.** Caz renumbers trap 1 to 2, and Ben gets that on a stick. She renumbers it to 3, and both commits are held. The host is restored, Ben takes the first commit home, and a curator accepts the key 2. When Caz's laptop puts her hold back, the trap is number 1 again. Her work still waits for review.

**Cause.** There are two.

- Caz's first sync carries the stick's commit, so the lost host held the key 2 with the very commits that the restored one makes. Her second commit joined that waiting work, and a later hold took all of it back. The base of the merge thus has the key 2, the accepting side looks unchanged, and the later hold wins. `twinsOf` (`merge/held_twice.go`) looks only for a hold that the base lacks, and finds none.
- Where there are two such holds, `applyAlike` changes the base only by moves that both made. Here one goes from 2 to 1 and the other from 3 to 1.

**Test.** `operator/accepted-key-leaves-main-where-two-holds-differ`.

**Tried.**

1. `applyAlike` took the earlier hold's move into the base, and ignored the later hold's move from a key that the base lacks. That mended the merge package's stories with two separate holds, but the script still failed. That is how the first cause was found.
2. On top of that, `twinsOf` also returned the hold behind any waiting commit that the base and the later hold's backlog share. The script then passed, and so did the merge package's tests of holds, splits and reviews. Of 97 related fault scripts, only six that are known issues failed.

**Why that was not kept.** The first change makes merges go through that wait for a curator today. In 432 generated stories with two holds, 96 stopped waiting and 16 began to. The results that were read looked right, but no checker judged them. The second change alters the base whenever incoming work holds waiting rows again, with or without a restore, and it looks at only one side of the merge. The rest of the Go tests did not finish before the release, and the merge model was not run. These two changes are the place to start.

**Related cases.** In the merge package's stories, an accepted correction or replaced row also leaves `main` if the other hold renumbers that row. So does an accepted key if the other hold's sync deleted the row, which the first change does not mend. These were not shown on the real program.

## Since 0.5.0

It is a conflict row. Rows have IDs now, so a row whose base is unknown clashes under whichever keys the sides have it.

- If a lost hold took in rows that were waiting, and the survey has accepted those, their base is unknown (`dispute/lost_hold.go`). The first try marked the rows as the hold had them, and so missed a row that the base has under another key.
- If two holds took a row back from different keys, its base is unknown too (`doubtMoved`). Without that, two of the related cases were still silent.
- A count is left to the book of counts where both sides have held it. Marking it asked "17 or 64?" of a count that ends at 85.

One of the new stories found a way to count twice. Both sides had the same held new row, and the answer `add` summed its counts. Rows with one ID are no longer offered that answer.

`forks/lost-hold-takes-back-accepted-rows` plays 14 such stories. With both answers to each kind of hold there are 28, and all of those passed once.
