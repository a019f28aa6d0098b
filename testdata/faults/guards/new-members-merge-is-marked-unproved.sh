#!/usr/bin/env bash
# P77. Eve has joined, and has done no work yet. She fetches from the crew's stick and syncs at home, and so lands Ana's work.
# Right: `log` marks nobody as unproved. Control: Eve has landed a visit of her own before.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana; invite carla eve
triggered || save eve "INSERT INTO visits VALUES ('eve')"
stick ana; must on eve remote add stick "$W/stick"
edit ana "INSERT INTO visits VALUES ('weir')"; must on ana sync stick
save carla "INSERT INTO visits VALUES ('office')"
must on eve fetch stick; does eve sync
look_fresh; given "Ana's visit" "$(has fresh weir)" 1; unsuspected fresh
