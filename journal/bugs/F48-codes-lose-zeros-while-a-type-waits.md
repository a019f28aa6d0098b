# F48: codes lost their zeros while a wider type waited

**Found by** the tester of the clients, a model. `008` came in as 8.

**Cause.** That of [F43](F43-wider-type-that-never-landed.md).

**Fix.** The same.

**Test.** `codes-lose-their-zeros-while-a-wider-type-waits.sh`.

**Cost.** Each such night waits for review until the type is accepted.
