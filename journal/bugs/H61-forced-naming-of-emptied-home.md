# H61: naming an emptied home by force did nothing

- **Found by** the tester of the fixes of restores, a model.
- **How it showed.** On a laptop that knew the home, `remote home origin --force` exited 0 and the folder stayed empty. The next sync exited 5.
- **Cause.** An empty folder passes for an unplugged drive, and a remote that is the home already can be named offline.
- **Fix.** That call is refused, with the advice to plug the drive in or recover it.
- **Tests.** `forced-naming-of-emptied-home-does-nothing`.
- **Cost.** None.
