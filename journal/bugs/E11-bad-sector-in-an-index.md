# E11: a bad sector in an index crashed every command

Found by the tester of the disk, a model. Indexes are mapped, and nothing caught the fault.

A search now survives it, and the pack is salvaged: see [the rule](../bad-disks.md). Reading all indexes in place of mapping them would cost each lookup a system call.

`bad-sector-in-an-index-crashes-every-command.sh` and `TestAFaultInAMappedIndexIsDamage` show it. Each lookup has two more deferred calls.
