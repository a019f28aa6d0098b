# X2: a laptop that slept in a swap erased a saved sync

The tester of outside services, a model, found it. Ana slept between her comparison and her rename, the share freed her lock, and Ben saved. Her rename then replaced his manifest.

Nothing tied the rename to the lock. Now [a late rename fails](../folder-swap.md), also one by 0.5.0.

`TestSwapsOfSleepersLoseNothing` and the three scripts `*laptop-that-sleeps-*.sh` show it. The account of the rule has the cost.
