# B55: `add` counted a crewmate's addition twice

The tester of the core under faults, a model, found it.

**How it showed.** Ben had Cy's 3 by a stick, and both waited behind Ana's deletion of the weir. The office kept Ben's sample, and the weir came back with 13. Cy's 3 then clashed with that, and `add` gave 16.

**The cause.** The hold of Cy's addition had merged with the deletion and left no trace in the tables, so the row came back with work that still waited.

**The fix.** [The rule](../echoes-of-a-deletion.md) takes the held 3 out, and Cy's branch then adds them once, unasked.

**Tests.** `add-counts-a-crewmates-one-addition-twice`.

**The cost.** That of the rule.
