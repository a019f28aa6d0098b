# V14: a refused row lost its reason

[V3](V3-refused-private-value-is-lost.md) has the account.
