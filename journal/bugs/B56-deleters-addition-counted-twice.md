# B56: `add` counted a deleter's addition twice

The tester of the core under faults, a model, found it.

**How it showed.** Cy added 3 and deleted the weir, which waited. The office kept the weir against Ana's deletion, and then against Cy's. `add` gave 21 for 18.

**The cause.** The first answer gave back what Cy's deletion had removed, though that work still waited. The second gave it back again.

**The fix.** [The rule](../echoes-of-a-deletion.md) has the first answer see the hold.

**Tests.** `add-counts-a-deleters-addition-twice`.

**The cost.** That of the rule.
