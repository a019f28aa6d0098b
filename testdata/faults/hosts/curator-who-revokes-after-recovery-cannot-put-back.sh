#!/usr/bin/env bash
# Ana's row and then Ben's first work land on Tuesday, and the office has them. Monday's backup is restored. The office recovers, revokes Ben, and syncs.
# Right: Tuesday's rows are on main again once she takes the fork, though her own laptop has it already. Control: she syncs before she revokes.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id TEXT PRIMARY KEY)"; rules
joins ana; joins ben --from "$W/host"; save ana "INSERT INTO t VALUES ('ana monday')"; must on office sync
backup; save ana "INSERT INTO t VALUES ('ana tuesday')"; must on ben sync; save ben "INSERT INTO t VALUES ('ben tuesday')"; must on ana sync; must on office sync; put_back backup
must on office remote recover
triggered || must on office sync
runs office members revoke ben@example.org
does office sync
if triggered; then # the fork lists Ben's laptop, and she has revoked it
  does office review --accept review/main.lost; must on office resolve --ours --table trail_keys; must on office sync -m review
  must on office review; must on office sync; want "what waits" "$(waiting)" ""
fi
look; want "the rows on main" "$(ask new "SELECT id FROM t")" "ana monday ana tuesday ben tuesday"
want "Ben's state" "$(ask new "SELECT state FROM trail_members WHERE email = 'ben@example.org'")" revoked
does ana sync; grep -qi warning "$W/said" && wrong "honest work gives a warning"
exit 0
