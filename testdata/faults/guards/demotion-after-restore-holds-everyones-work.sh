#!/usr/bin/env bash
# P77, P89. Tom, a curator, invites Ben. Ben's and Ana's work lands, and the host is restored from a backup that lacks all that. Carla
# takes Tom off the curators, and Ana puts back what was lost. Right: it lands again once Carla takes the fork. Control: Carla changes another rule.
. "$(dirname "$0")/lib.sh"
CURATORS=carla@example.org,tom@example.org survey tom ana; backup
invite tom ben; work ben "INSERT INTO visits VALUES ('ben')"; work ana "INSERT INTO visits VALUES ('weir')"
restore_host
if trigger; then must carla rule curators carla@example.org; else must carla rule most-rows 500; fi; must carla sync -m rule
must ana remote recover origin; may ana sync; take_forks carla
look; want "Ben's and Ana's visits" "$(has fresh ben) $(has fresh weir)" "1 1"; unsuspected fresh
