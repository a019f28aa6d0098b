# D14: a command gives up on a paused host after 77 s (open)

**Found by** the tester of the operator's tools, a model.

The manual says a minute. `bucket/retry.go` looks at its patience only between attempts, and the last attempt gets its whole time. No fix was tried. One must not cut off a large upload that is still moving.

**Test.** `leads/paused-host-takes-77-seconds`, which is expected to fail.
