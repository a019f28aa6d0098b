# G103: a revealed time was compared as text

- **Found by** the tester of the guards, a model.
- **How it showed.** `DELETE … WHERE reveal(at) < '2026-05-01T09:00'` also took the row of 10:00.
- **Cause.** `reveal` gave a bare value, with neither the affinity nor the collation of its type.
- **Fix.** The guard gives the call both, from its column's plain type. [The rule](../private-twins.md) has more.
- **Tests.** `revealed-time-is-compared-as-text`, and `TestAPrivateColumnAnswersAsItsPlainTwin`.
- **Cost.** One more function call for each revealed cell.
