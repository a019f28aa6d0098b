#!/usr/bin/env bash
# P100, P64, P63. A survey of 0.2.0 ($OLD2) has a curator and a locked table. Ben joined from the stick, which is his origin, and has the real host as town.
# He upgrades early. His sync asks for the home "as in 'tabletrail remote home origin'", and he runs just that, and syncs with town again.
# Right: a member converts nothing, so Ana still syncs with 0.2.0. Once the curator has upgraded, the real host is the home, and Ben's locked row is not on main.
# Control: he names town. CASE=absent: he unplugs the stick before that sync.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T old=${OLD2:?give a build of 0.2.0}; T=$old
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (name TEXT PRIMARY KEY)" ana
must on office rule locked species; rules
must on ana sync; must on ana remote add stick "$W/stick"; must on ana sync stick
must "$T" clone "$W/stick" ben; must on ben remote add town "$W/host"; must on ben sync town
edit ben "INSERT INTO species VALUES ('yeti')"

T=$new
runs ben sync town
triggered && named=origin || named=town
runs ben remote home $named
[ "${CASE:-}" = absent ] && mv stick unplugged
runs ben sync town

T=$old; edit ana "INSERT INTO t VALUES (1)"; runs ana sync; anas=$code
T=$new; must on office remote home origin; does office sync; grep -q carrier "$W/said" && role=carrier || role=home
want "Ana's exit code, the host's role, and the locked rows" "$anas $role $(ask office "SELECT count(*) FROM species")" "0 home 0"
