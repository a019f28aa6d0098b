#!/usr/bin/env bash
# Under 0.3.0 Ana's laptop is revoked, turns up, and takes a new invitation, which doesn't admit it (O25). Everybody upgrades and syncs, as
# the guide says. She then does what the changelog says, and takes the invitation again. It needs $UNFIXED.
# Expected: her work lands. CONTROL=1: she takes it again before her first sync with the new release.
. "$(dirname "$0")/../lib.sh"
own_settings
P=${UNFIXED:?give a build of 62ddca3f}
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY)"; joined ana
send ana "INSERT INTO counts VALUES (1)"; must on office sync
must on office members revoke ana@example.org
must on office invite new.invitation --name "ana <ana@example.org>"; must as ana join new.invitation ana
must on ana sql "INSERT INTO counts VALUES (2)"; quiet ana sync -m work; [ $? = 3 ] || exit 2
P=
must on office sync
control || quiet ana sync
must as ana join new.invitation ana; on ana sync
must on office sync; on office members
want "the rows on main" "$(ask office "SELECT id FROM counts")" "1 2"
