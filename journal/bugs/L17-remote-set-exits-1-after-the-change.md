# L17: `remote set` exited 1 although it had changed the address

**Found by** the tester of the core, a model, with a damaged file at the new address. The tester of the operator's tools, a model, met it with an old backup there (O36).

**Cause.** The fetch that follows the change is new in this release, and its failure was an ordinary error. Exit 1 says that nothing changed.

**Fix.** That error wraps `ErrUnfinished`, and the command exits 8.

**Tests.** `hosts/failed-remote-set-changes-the-address` and `operator/remote-set-exits-1-after-changing-the-address`.

**Cost.** None.
