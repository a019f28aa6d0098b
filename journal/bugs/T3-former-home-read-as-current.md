# T3: readers took a former home for the current one

Found by the tester of the operator's tools, a model. Only writes asked whether a host was closed, so a script that only pulls never heard of a move.

`fetch`, `pull`, `review` and `sync` now fail with the new address, if the remote that the laptop's commands go to is a former home. They still fetch what it has. `clone` makes the copy and fails likewise, and `status` tells of the move.
To excuse a remote that was named would have left `pull origin` silent. A laptop that has followed the move can still read the old home by its name.
At first `sync origin` failed even on a laptop that has another remote for the home. That is how work is brought over, so it succeeds again.

`pull-from-a-former-home-says-nothing-changed.sh` shows it. It costs no request.
