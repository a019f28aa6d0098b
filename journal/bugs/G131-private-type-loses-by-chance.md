# G131: a repeat's private type lost by chance

**Found by** the tester of the clients, a model. `code=TEXT` beat `member.code=PRIVATE(office)` in about one run of six.

**Cause.** Both named one heading, and a map's order decided.

**Fix.** The name with the repeat wins, and then the one that is given now.

**Test.** `repeats-private-type-loses-by-chance.sh`.

**Cost.** None.
