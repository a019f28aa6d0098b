# H29: one dead connection left a bucket node behind for good

- **Found by** a run of `.ci/promises`, with five nodes and seed 1.
- **How it showed.** After a node was cut off for a second, it never caught up, and the run gave up after two minutes. The leader's goroutine for that node had been in one call all that time.
- **Cause.** A call was given up only if pings failed. Pings used other connections, and got through. Raft's messages to a node go one call at a time.
- **Fix.** A call ends if no answer begins within 15 s of its request being sent.
- **Tests.** `TestACallOnADeadConnectionEndsThoughNoPingIsMissed`. The run's timing can't be repeated at will, so the cause comes from its goroutine dumps.
- **Cost.** A node that takes over 15 s to begin an answer now fails that call.

A call that stalls while its request is still being written is left to TCP's own time limit.
