# G106: a push landed a revoked laptop's work

- **Found by** the tester of the guards, a model.
- **How it showed.** A stick had a revocation, and then the revoked laptop's work. A sync held that work, and a push landed it.
- **Cause.** A push is judged in one piece, by the rules from before it. A sync takes a carrier's work home in turns.
- **Fix.** A push refuses a carrier's sync that has a curator's work, if more follows it. [The rule](../one-gate.md) has the options.
- **Tests.** `push-lands-a-revoked-laptops-work` and `TestEveryRoadHomeHasTheSameGate`.
- **Cost.** Such a push must be a sync.
