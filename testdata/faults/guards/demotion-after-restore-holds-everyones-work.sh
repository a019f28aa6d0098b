#!/usr/bin/env bash
# P77, P89. Tom, a curator, invites Ben. Ben's and Ana's work lands, and the host is restored from a backup that lacks all that. Carla
# takes Tom off the curators, and Ana puts back what was lost. Right: it lands again once Carla takes the fork. Control: Carla changes another rule.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom ana; backup
invite tom ben; save ben "INSERT INTO visits VALUES ('ben')"; save ana "INSERT INTO visits VALUES ('weir')"
restore_host
if triggered; then must on carla rule curators carla@example.org; else must on carla rule most-rows 500; fi; must on carla sync -m rule
must on ana remote recover origin; may ana sync; take_forks carla
look_fresh; want "Ben's and Ana's visits" "$(has fresh ben) $(has fresh weir)" "1 1"; unsuspected fresh
