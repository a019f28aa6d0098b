# T46: a revoked laptop's tag came from a returned home

**Found by** a tester of the fixes, a model.

**How it showed.** After a move by force, a laptop that was revoked at the new home pushed a tag to the old one. The office's syncs shared it for good.

**Cause.** [The fix of T16](T16-tags-stay-on-a-carrier.md) trusted a former home's gate, which may never have heard of the revocation.

**Fix.** That exception is deleted. Where names are proved, a former home's tags are listed as unshared, like a stick's, and `remote remove` refuses while it has the only copy.

**Test.** `revoked-laptops-tag-comes-from-a-returned-home`.

**Cost.** Where names are proved, a member pushes each tag that only the returned home has.
