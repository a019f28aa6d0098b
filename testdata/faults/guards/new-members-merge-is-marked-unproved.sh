#!/usr/bin/env bash
# P77. Eve has joined, and has done no work yet. She fetches from the crew's stick and syncs at home, and so lands Ana's work.
# Right: `log` marks nobody as unproved. Control: Eve has landed a visit of her own before.
. "$(dirname "$0")/lib.sh"
survey ana; invite carla eve
trigger || work eve "INSERT INTO visits VALUES ('eve')"
stick ana; must eve remote add stick "$W/stick"
commit ana "INSERT INTO visits VALUES ('weir')"; must ana sync stick
work carla "INSERT INTO visits VALUES ('office')"
must eve fetch stick; does eve sync
look; given "Ana's visit" "$(has fresh weir)" 1; unsuspected fresh
