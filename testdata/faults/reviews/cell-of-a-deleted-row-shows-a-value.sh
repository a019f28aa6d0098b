#!/usr/bin/env bash
# Ann's name for a site clashes with the office's. Bob's deletion of that site is accepted in the same review.
# Expected: the list says that ours has no row, and the log gives the cell no result. In the control Bob only renumbers it.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'ford'), (2, 'mill')" ann bob
work office "UPDATE sites SET name = 'weir' WHERE id = 1"
quiet bob sync
work ann "UPDATE sites SET name = 'pool' WHERE id = 1"
quiet office rule curators office@example.org; quiet office rule locked sites; quiet office sync -m lock
edit="DELETE FROM sites" ours="no row" result=none
[ -z "${CONTROL:-}" ] || edit="UPDATE sites SET id = 3" ours="'weir'" result=weir
work bob "$edit WHERE id = 1"
quiet office sync; quiet office review $(waiting | sort)
quiet office resolve --theirs --where "kind = 'rule'"
want "ours" "$(on office conflicts | sed -n 's/^  ours *//p' | sed 's/  (.*//')" "$ours"
quiet office resolve --ours; quiet office sync -m review
want "the result" "$(ask office "SELECT ifnull(result, 'none') FROM trail_resolutions WHERE kind = 'cell'")" "$result"
