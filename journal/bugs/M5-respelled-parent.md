# M5: respelling a parent undid a child's correction

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** One side respelled a `NOCASE` or `RTRIM` parent, and the other gave its child another parent. The correction was undone, or clashed.

**The cause.** The merge had children follow any change of their parent's bytes. A cascade goes by the collation, so the respelling side's unchanged child looked edited.

**The fix.** A child follows only a change that the parent's collation sees (`isRespelling`). A new child needs no cascade for a respelling either.

**Tests.** `merges/respelled-parent-undoes-childs-correction`, `merges/respelled-key-clashes-with-childs-correction`, and `identities.story`.

**The cost.** None that is known.
