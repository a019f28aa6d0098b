# W51: a trade of keys went unnoticed if two rows shared a name

**Found by** the tester of the page's last fixes, a model. The value went to the row that took the key, as in 0.3.0.

**Cause and fix.** The page guessed from names which row was which. The program now checks each edit against the recorded moves. [W3](W3-values-land-elsewhere.md) has the account and the cost.

**Test.** `internal/ui/e2e/shared-name-raises-no-doubt.test.js`.
