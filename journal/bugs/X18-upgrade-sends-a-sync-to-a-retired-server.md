# X18: the upgrade sent a sync to a retired server

**Found by** a tester of the fixes to hosts, a model.

**How it showed.** Under 0.5.0 the laptops had followed a new server by a variable. The new program went back to the remote's own endpoint, and said `saved`.

**Cause.** The fix of Cav50 turned the order round for remotes that relied on it too.

**Fix.** A remote that was last reached by a variable which is still set, and whose own endpoint is another, is refused until one of the two is changed.

**Test.** `upgrade-sends-a-sync-to-the-retired-server`.

**Cost.** One command on each such laptop.
