# T66: a repeated revocation sent nothing

**Found by** the tester of the operator's tools, a model.

**How it showed.** A `members revoke` was killed after its commit. The second said that all was revoked, while the laptop went on landing work.

**Cause.** It looked only at the laptop's own list, and failed before the step that sends.

**Fix.** Revoking what is revoked is no error, so the command goes on to send it.

**Test.** `repeated-revocation-sends-nothing`.

**Cost.** Such a command now exits 0, with `keys` 0.
