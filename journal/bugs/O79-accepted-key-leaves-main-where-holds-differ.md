# O79: an accepted key leaves `main` if the other hold gave the row another key

This is open. It is what the fix of [O61](O61-accepted-addition-leaves-main-after-restore.md) left.

**How it shows.** Caz renumbers trap 1 to 2, and Ben gets that on a stick. She renumbers it to 3, and both commits are held. The host is restored, Ben takes the first commit home, and a curator accepts the key 2. When Caz's laptop puts her hold back, the trap is number 1 again. Her work still waits for review.

**Cause.** From the code: `applyAlike` (`merge/held_twice.go`) changes the base only by moves that both holds made. Here one goes from 2 to 1 and the other from 3 to 1. So the side that held and accepted the key looks unchanged, and the other's hold wins.

**Test.** `operator/accepted-key-leaves-main-where-two-holds-differ`, which is expected to fail. No fix was tried when it was written.
