# H61: naming an emptied home by force does nothing

This is open, and no fix has been tried.

- **Found by** the tester of the fixes of restores, a model.
- **How it shows.** On a laptop that knows the home, `remote home origin --force` exits 0 and the folder stays empty. The next sync exits 5. `remote recover` works, and nothing is lost.
- **Cause.** It has not been traced.
- **Tests.** `forced-naming-of-emptied-home-does-nothing` fails.
