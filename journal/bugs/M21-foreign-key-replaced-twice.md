# M21: a foreign key that both replaced was there twice

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** Two people replaced one foreign key, with different actions. The table had both, and `CASCADE` won.

**The cause.** Two rules were rivals only if they had one name.

**The fix.** Two new foreign keys from the same columns are rivals too, if they say different things about one parent, or have both replaced one of the base's.

**Tests.** `merges/foreign-key-replaced-twice-keeps-both`, and `identities.story`.

**The cost.** None that is known.
