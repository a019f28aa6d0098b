# O16: naming the home again recorded nothing

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Laptops at another address went on with a carrier.
- **Cause.** With one remote the command returned early.
- **Fix.** It compares the marker's stamps, and names the home anew if they have changed.
- **Tests.** `naming-the-home-again-mends-nothing`.
- **Cost.** The command now fetches first.
