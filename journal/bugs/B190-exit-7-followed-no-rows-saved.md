# B190: exit 7 followed no `rows saved` line

The tester of the clients' record, a model, found it.

**How it showed.** After a restore, a sync that ran out of time exited 7, and had printed neither `saved` nor `rows saved`.

**The cause.** After a restore, a laptop that has had files holds back `saved` until it has checked what the host lacks. `rows saved` was printed only if some file was already known to be due. The fix of B123 covers only laptops that never had a file.

**The fix.** `rows saved` is printed whenever `saved` is held back for files.

**Test.** `exit-7-after-a-restore-follows-no-rows-saved`. The fix adds no request.
