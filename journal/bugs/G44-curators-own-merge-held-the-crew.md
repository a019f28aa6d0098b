# G44: a curator's merge of her own branch held the crew's syncs

**Found by** the tester of G41's fix, a model. After `sync stick`, a merge of her own branch sent two of Ben's syncs home as one, and `most-rows` held them under her name.

**Cause.** G41's fix took all the ancestors of her merge's other parents as accepted.

**Fix.** Only what her merge brought, and its first parent lacked, counts as accepted.

**Test.** `guards/curators-own-merge-holds-the-crews-syncs`.
