#!/usr/bin/env bash
# A220. Cy's 140 land. One review accepts Ann's stale drop of the table, and then keeps the table for Bob's held name.
# Right: it has the 140. Control: Ann has heard of them.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10), (2, 'ford', 0)" ann bob cy
save cy "UPDATE sites SET n = n + 140 WHERE id = 1; UPDATE sites SET name = 'mill' WHERE id = 2"
if triggered; then clash ann "DROP TABLE sites"; else hears ann; save ann "DROP TABLE sites"; fi
clash bob "UPDATE sites SET name = 'dam' WHERE id = 2"
reverts_first
want "the sites" "$(ask office "SELECT group_concat(name || ':' || n, '/') FROM sites")" weir:150/dam:0
