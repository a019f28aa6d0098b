#!/usr/bin/env bash
# Ana pushes north and syncs south to the stick, and the office has meanwhile changed both at home. Ben, who is on main, takes the stick home.
# Right: north merges, and south, which clashes, is rescued once. Ana's own sync of south then asks her, and ends that. Control: south doesn't clash.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'old')" ana ben
for n in ana ben; do must on $n remote add stick "$W/stick"; must on $n sync stick; done
for n in ana office; do must on $n branch north; must on $n branch south; done
must on ana switch north; edit ana "INSERT INTO t VALUES (2, 'ana')"; must on ana push stick
must on ana switch south; save ana "UPDATE t SET v = 'ana'" stick
must on office switch north; save office "INSERT INTO t VALUES (3, 'office')"
must on office switch south
if triggered; then save office "UPDATE t SET v = 'office'"; else save office "INSERT INTO t VALUES (4, 'office')"; fi
does ben sync stick; does ben sync; does ben sync; must on office fetch
at() { on office sql --at "origin/$1" --format csv "SELECT v FROM t" | tail -n +2 | tr -d '\r' | paste -sd' '; }
want "north" "$(at north)" "old ana office"
if triggered; then
  want "south, and what is rescued" "$(at south) $(at "$(rescued office)")" "office ana"
  heard=$(on ana sync 2>&1); [ $? = 8 ] && grep -q conflict <<<"$heard" || wrong "the clash was not brought to her laptop"
  must on ana resolve --ours; does ana sync -m settled
  want "south, and what is rescued" "$(rescued office)$(at south)" ana
else
  want "south" "$(at south)" "ana office"
fi
