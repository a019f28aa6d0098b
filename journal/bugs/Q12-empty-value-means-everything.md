# Q12: an empty flag or argument stood for everything

**Found by** the tester of SQL and the clients, a model.

**How it showed.** `members revoke MAIL --key ""` revoked all of a person's laptops. `diff ""` reported no change (Q13).

**Cause.** Only eight listed flags were refused when empty, and no argument.

**Fix.** The list is turned round. Every empty flag and argument is wrong usage, but for the few that take free text.

**Test.** `empty-key-revokes-every-laptop` and `diff-of-an-empty-revision-says-no-change`.

**Cost.** A script that gave `""` for the usual remote must leave the argument out.
