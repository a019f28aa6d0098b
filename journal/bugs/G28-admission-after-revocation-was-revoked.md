# G28: a curator's sync revoked a laptop that she had admitted after hearing of the revocation

- **Found by** the tester of the latest fixes of guards and photos, a model.
- **How it showed.** The revocation had come by a carrier. At home, her sync revoked the new laptop too, and its work waited. The fix of G1 and G24 brought this in.
- **Cause.** A change to the members is committed beside all that the home lacks. The revocation was part of that, so the admission didn't follow it in the history.
- **Fix.** An admission or an invitation is committed on the head if the person has a revocation that the base lacks.
- **Tests.** `laptop-admitted-after-a-revocation-is-revoked`.
- **Cost.** Such an admission lands with the curator's next sync, and waits if her branch does. The two lookups were not measured.
