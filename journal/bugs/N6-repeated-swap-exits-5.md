# N6: a sync exited 5, and its work had landed

- **Found by** the tester of clients and connectors, a model.
- **How it showed.** A balancer repeated a swap whose answer was lost, the laptop heard 412, and the host then stayed down.
- **Cause.** A conflict was taken for proof that the swap was not applied. So was a 503 SlowDown, which a later tester showed with a host that had stored the manifest.
- **Fix.** The swap stays in doubt until the manifest has been read.
- **Tests.** `repeated-swap-exits-5-and-lands` and `applied-swap-answered-slow-down-exits-5`.
- **Cost.** A sync that loses a swap and then the host exits 6, where it exited 5. A throttled swap costs one more read.
