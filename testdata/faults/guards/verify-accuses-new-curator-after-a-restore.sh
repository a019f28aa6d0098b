#!/usr/bin/env bash
# G21, P77, P86. Carla makes Tom a curator, and he adds a column. The host is then restored from an earlier backup, and recovered.
# Right: `verify --merges` accuses nobody. Control: there is no restore.
. "$(dirname "$0")/lib.sh"
survey tom; backup
must carla rule curators carla@example.org,tom@example.org; must carla sync -m "Tom curates"
must tom sync; work tom "ALTER TABLE counts ADD COLUMN note TEXT"
trigger && { restore_host; must tom remote recover origin; must tom sync; }
look; want "warnings" "$(json '[w["text"] for w in j.get("warnings") or []]' fresh verify --merges)" "[]"
