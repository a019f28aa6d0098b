# L12: `sync --json` didn't name a damaged pack

**Found by** the first pass of testing, a model. It gave `up_to_date: false`, and no reason.

**Cause.** The reason was only in the last line, which the object replaces.

**Fix.** That line goes to standard error under `--json`.

**Test.** `laptop/json-sync-hides-damaged-pack`.

**Cost.** None.
