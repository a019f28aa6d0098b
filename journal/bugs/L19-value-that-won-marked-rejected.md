# L19. A row's past marked the value that stood as turned down

**Found by** a tester of the clients and connectors, a model.

**How it showed.** Ines turned Ben's 12 down on her laptop, while Tom took it. She then agreed with Tom. The table had 12, but `log` and `trail_history_t` called Ben's commit `turned-down`.

**Cause.** Any decision against a review branch marked its work, also one that a later decision had overruled.

**Fix.** Where two reviews took in one branch, the last decision between its value and another says whether it lost (`inspect/standing_rows.go`).

**What failed.** I first looked only among the commits that judge the work. The merge in which the two decisions meet is not one of those.

**Test.** `log-calls-a-value-that-won-rejected`.

**Cost.** Each such loss walks the later commits that decide anything. That was not measured.
