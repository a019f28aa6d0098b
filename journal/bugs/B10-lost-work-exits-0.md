# B10: a sync that saw its work lost exited 0

Found by the tester of the core under faults, a model. Every error after `saved` was reported only as the reason why the laptop was behind, even that the host had lost changes.

A loss in any later step, that of the photos too, is now `ErrNoLongerSaved`, and exit 8. `sync-that-sees-its-work-lost-exits-0.sh` and `TestALaptopMaySleepAcrossARestoreAtAnyRequest` show it. It costs nothing.
