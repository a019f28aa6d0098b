# G171: the advice of a refused sync lost work

- **Found by** a tester of the fixes, a model.
- **How it showed.** Ana committed a phone number, pulled its column's sealing, settled the clash and worked on. Every sync was refused, and said to undo. That meant aborting the merge, which dropped her later work.
- **Cause.** [G129's refusal](G129-older-branch-uploads-what-it-knows-to-be-private.md) took only a new key for a bar to undoing.
- **Fix.** It refuses only if plain commits lead back to the value, and no other branch has work of its own above it. The newest commit may be a merge that has nothing but answers, and whose source is still kept.
- **Tests.** `work-after-a-pull-of-a-sealing-cant-be-saved` and `refusal-of-plain-values-strands-no-work`.
- **Cost.** In the other histories the plain value was sent, as in 0.5.0, until [late values were sealed](../late-values.md).
