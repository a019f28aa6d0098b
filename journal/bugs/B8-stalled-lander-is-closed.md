# B8: a settled date had work that had not landed

**Found by** the tester of the core under faults, a model.

**How it showed.** A swap stalled on a bucket that dates a file by the start of its upload, and its laptop was closed. Its rows were given for a time at which the office had synced without them.

**Cause.** Only the lander told of a stall.

**Fix.** A laptop remembers how far the log went at its last reading, and the host's time then. If the next landing claims to be 3 s or more before that, the laptop notes a delay, and its sync tells the log.

Until a witness syncs, others still get the early rows (X30). That has no cure, so the manual states it as a limit, and `stalled-sync-counts-from-its-start-until-a-witness-syncs` tests what it states. The host's bytes and times are then those of a punctual sync, as [H12](H12-past-date-changes.md) shows. Only a second swap after each landing could end that, and a lid that is closed at `saved` would then leave days refused.

**Test.** `date-is-wrong-after-a-stalled-lander-is-closed`.

**Cost.** A few bytes on the laptop, and one swap by the witness of a stall.
