# Every road to main has the same gate

A curator's approval, lock or revocation binds the work that follows it, whether that goes home by a sync, a push, a stick or a side branch.
`TestEveryRoadHomeHasTheSameGate` tries each deed on each road. On 0.5.0, only a sync from a stick passes.

| road | tried | taken |
| --- | --- | --- |
| a push | Refusing a member's push of others' commits. That stops a merge of a colleague's branch, and lets a curator's own push land the revoked work. | It refuses only where a sync would take more than one turn, and an earlier one may bind a later one. |
| a side branch | Also asking what is frozen after the merge. That misses a lifted lock, and holds an edit that came before its approval. | Whoever merges answers for all that the merge brings. |

`verify --merges` still goes by authors, so that it warns of nothing that an earlier release let through.

## A curator's own merge

Her merge into `main` is a review if a rule holds any of the work, and any other merge accepts nothing. See [Cav14](bugs/Cav14-merge-accepted-a-breach-unseen.md).
