# G72: after a plain move, a restored old home let a revoked laptop's work in

- **Found by** the tester of the fixes of guards, a model.
- **How it showed.** The home was moved without force, and Mal was revoked at the new one. The old server was then restored from a backup of before the move. A row that she synced there reached the new `main`, through a colleague or a stick.
- **Cause.** The fix of G64 took it that a plain move leaves no second home. A restore makes one. It was never released.
- **Fix.** That fix is undone. After any move, a lost `main` is judged again if the rules have become stricter, unless the laptop saw it under the home's present naming.
- **Tests.** `restored-old-home-of-a-plain-move-lets-revoked-work-in` and `stick-brings-revoked-work-from-a-restored-old-home`.
- **Cost.** G64 is open again for work that is known only from a stick. That is a needless wait, and loses nothing.
