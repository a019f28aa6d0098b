#!/usr/bin/env bash
# Under 0.3.0, with names proved, a curator's laptop is revoked. It then syncs with the new release, before anybody else has upgraded.
# It needs $UNFIXED. Expected: it can't convert the home, so Ana goes on syncing with 0.3.0. CONTROL=1: the revoked laptop is a member's.
. "$(dirname "$0")/../lib.sh"
own_settings
[ -x "${UNFIXED:-}" ] || { echo "UNFIXED must name a build of 0.3.0"; exit 2; }
P=$UNFIXED
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY)"
control || { must on office rule curators office@example.org,dev@example.org; must on office sync -m curators; }
joined ana dev; send dev "INSERT INTO counts VALUES (1)"; must on office sync; must on office members revoke dev@example.org
P= on dev sync
must on ana sql "INSERT INTO counts VALUES (2)"; on ana sync -m work; want "the exit code of Ana's sync" $? 0
