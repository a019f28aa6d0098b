# O80: the curator who moved the home was refused

- **Found by** the tester of forks, a model.
- **How it showed.** Her plain `sync` went to `origin`, which she had just closed, and told her to ask a curator.
- **Fix.** A command that names no remote goes to the home, if `origin` is known to be closed and this laptop's user named that home. The first try lacked the second condition, and `lapsed-move-is-settled` caught it: a member silently followed a move by a former curator.
- **Weighed.** Always going to the home would have changed what `sync` does on a laptop that was cloned from a stick. Giving `origin` the new address would have left her no name for the old home, which she must sync with to close it after a forced move.
- **Tests.** `curator-who-moved-the-home-is-refused`.
