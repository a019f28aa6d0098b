# O51: a refused move advised syncs that could not help

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The curator's own sync waited at the home, and had landed on the new host. She was told for ever to sync with both.
- **Cause.** The refusal looked only at the home's branch of that name.
- **Fix.** It looks at that branch's review branches too, and names the one to review.
- **Tests.** `move-advises-syncs-that-never-help`.
- **Cost.** None is known, and none was measured.
