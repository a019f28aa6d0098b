#!/usr/bin/env bash
# The founder invites somebody, and only then sets her address. Right: her next sync lands. If the change is refused, doing as the message says lets her make it.
# Control: she sets it before she invites.
. "$(dirname "$0")/../lib.sh"
own_settings
on() { XDG_CONFIG_HOME=$W/settings/$1 TABLETRAIL_AUTHOR= "$T" -C "$@"; }
mkdir host; must "$T" init office; must on office remote add origin "$W/host"; must on office config user.name "Carla Curator"
triggered || must on office config user.email carla@example.org
triggered && must on office config user.email carla@old.example.org
save office "CREATE TABLE t (id TEXT PRIMARY KEY)"; joins ana
if refuses "admit it" office config user.email carla@example.org; then
  does office members admit "Carla Curator <carla@example.org>" --key "$(grep -oE '[0-9a-f]{64}' said)"
  does office config user.email carla@example.org
fi
edit office "INSERT INTO t VALUES ('c')"; does office sync
look; want "her rows on main" "$(ask new "SELECT count(*) FROM t")" 1
