# G122: a revoked laptop's waiting sealing stopped everybody's commits

- **Found by** the tester of the guards' fixes, a model.
- **How it showed.** A revoked laptop made a column private, and that waited. Every laptop was then refused new values in it.
- **Cause.** G111's fix heeded every review branch, whoever had made the change.
- **Fix.** The laptop finds the commit that sealed the column. It counts if a curator made or merged it with a valid key, if it landed at a home that has since lost it, or if it is on the laptop's own `main`. Skipping every branch that a rule holds was rejected, since a curator's sealing may wait beside a member's work.
- **Tests.** `revoked-laptops-sealing-stops-every-commit`.
- **Cost.** Others write the column in the clear until a member's sealing is accepted. After a curator's own is rejected, a laptop with new values must fetch first, as the error says.
