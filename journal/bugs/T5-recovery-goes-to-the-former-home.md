# T5: a recovery and a repair went to the former home

Found by the tester of the operator's tools, a model. `remote recover`, `verify --repair` and `switch` went by `origin`, even on the laptop that had moved the home.

They now go to the home, as other commands do. To rename the new home `origin` would have broken the scripts that use its name. `recover-after-a-move-checks-the-former-home.sh` and `repair-after-a-move-calls-saved-work-never-saved.sh` show it. It costs nothing.
