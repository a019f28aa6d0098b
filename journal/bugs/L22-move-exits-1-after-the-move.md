# L22: `remote home` moved the home and exited 1

**Found by** the tester of the core, a model, with a photo that was damaged on the old home.

It has the cause of [L17](L17-remote-set-exits-1-after-the-change.md), and the same fix: a failure to copy files after the move wraps `ErrUnfinished`, and exits 8. It costs nothing.

**Test.** `hosts/move-exits-1-after-moving-the-home`.
