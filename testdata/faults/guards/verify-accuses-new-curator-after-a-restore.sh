#!/usr/bin/env bash
# G21, P77, P86. Carla makes Tom a curator, and he adds a column. The host is then restored from an earlier backup, and recovered.
# Right: `verify --merges` accuses nobody. Control: there is no restore.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey tom; backup
must on carla rule curators carla@example.org,tom@example.org; must on carla sync -m "Tom curates"
must on tom sync; save tom "ALTER TABLE counts ADD COLUMN note TEXT"
triggered && { restore_host; must on tom remote recover origin; must on tom sync; }
look_fresh; want "warnings" "$(json '[w["text"] for w in j.get("warnings") or []]' fresh verify --merges)" "[]"
