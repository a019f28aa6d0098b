# X14: a home that had been a replica was taken for a copy

The tester of outside services, a model, found it. After a failover, a laptop that left out the endpoint's `http://` was refused for good. Spellings of one address are now equal.

The home was told from a copy by its marker's number and times. Its addresses are now [named](../named-home.md), which costs one command for each new one. `home-that-was-a-replica-is-taken-for-a-copy.sh` shows it.
