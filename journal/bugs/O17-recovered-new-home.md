# O17: a recovered new home was another survey

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** `remote set` was refused on laptops that had not moved yet.
- **Cause.** The old home's identity was only in the lost manifest.
- **Fix.** A host follows every earlier home that its record of the home lists, and a recovery keeps that record.
- **Tests.** `recovered-new-home-is-called-another-survey`.
- **Cost.** None.
