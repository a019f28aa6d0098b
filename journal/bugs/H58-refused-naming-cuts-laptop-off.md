# H58: a refused `remote home --force` cut the laptop off from the home

- **Found by** the tester of the fixes of restores, a model.
- **How it showed.** A stick was in the home's place, and naming it was refused. With the home back, every command called that another database.
- **Cause.** The fix of H49 gives up the home's remote before it names the new host, and kept that when the naming failed.
- **Fix.** A failed naming puts the remote back as it was. If the program is killed between the two steps, the next command that finds the home at that address again does so.
- **Tests.** `refused-forced-naming-cuts-laptop-off-from-home` and `killed-forced-naming-cuts-laptop-off-from-home`.
- **Cost.** After such a kill, each command reads the manifest once more until the laptop has a home again.
