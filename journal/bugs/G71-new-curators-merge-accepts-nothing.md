# G71: a new curator's `merge stick/main` accepted nothing

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Dev was made a curator at home, and merged a stick with a locked change by somebody who had not heard of that. The change was held.
- **Cause.** The fix of G67 took any carried tip that didn't name him for a demotion. It was never released.
- **Fix.** A tip counts only if he was a curator where it parted from the home's branch.
- **Tests.** `new-curators-merge-from-the-stick-is-held`.
- **Cost.** None was measured.
