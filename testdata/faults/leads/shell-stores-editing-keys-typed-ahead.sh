#!/usr/bin/env bash
# D19, P98. Over a slow link Ana types a name, takes it back with Ctrl-W, and types the right one. Her keys arrive together.
# Expected: the name is 'Old mill'. The control lets Ctrl-W arrive alone.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT)"
first="keys:INSERT INTO sites VALUES (1, 'Old weir"
if triggered; then rest=($'keys:\x17m'); else rest=($'keys:\x17' wait:0.5 keys:m); fi
typed office "$first" wait:0.5 "${rest[@]}" wait:0.5 $'keys:ill\');\n' prompt $'keys:.quit\n'
want "the name" "$(ask office "SELECT replace(name, char(23), '<Ctrl-W>') FROM sites")" "Old mill"
