# X50: a move to a fresh copy left two homes

**Found by** a tester of the fixes, a model.

**How it showed.** After `remote home new --also`, `remote home new` exited 0 and moved nothing. And `--force` could be refused with the advice to use force (X51).

**Cause.** Equal manifests were taken for one host, and the refusal ignored force.

**Fix.** If two remotes count as the home, naming one makes a swap there and looks for it at the other. Two hosts are refused, or with force the other is closed.

**Test.** `move-to-a-fresh-copy-named-with-also-leaves-two-homes`, and the two scripts of X51.

**Cost.** One swap in such a naming.
