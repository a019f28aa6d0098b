# T23, X22 and X41: two remotes for the home knew different things

Found by the tester of the core under faults, a model. Each remote has its own sight of its host. `status` and `trail_held` read `origin`'s, however old (X22). A photo counted as on the host if any sight had it, so after a restore its only copy could be dropped (T23). Only `main` was put back through another remote (X41).

The remote that was last read to its end now speaks for the home, and first takes over as lost each ref and file that only the others have seen: see `internal/remote/sights.go`. Commands still reach the home by `origin`.
One sight for all remotes was weighed, and not built. If a restored copy had been named with `--also`, the old home would then seem to hold another survey, and could not be closed.

`photo-saved-by-a-second-remote-is-lost-in-a-restore.sh`, `rows-held-through-a-second-remote-are-not-listed.sh` and `photo-is-not-sent-to-a-restored-home-by-a-new-remote.sh` show them. Such a laptop now compares its lists of files once a command, and if it has photos it says "saved" only at a sync's end.
