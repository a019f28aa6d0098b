# O65: a laptop from a copied stick called the sound home restored

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** After `remote set origin HOME`, its sync advised a recovery.
- **Cause.** The copy has the home's identity, so the two passed for one host, and the copy's log was held against the home.
- **Fix.** If a carrier's remote is given the address at which the home is named, the carrier stays under another name, as any other does.
- **Tests.** `laptop-from-copied-stick-calls-sound-home-restored`.
- **Cost.** None.

A laptop that has another address for the home than the named one still meets it.
