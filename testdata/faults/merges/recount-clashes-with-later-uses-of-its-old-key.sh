#!/usr/bin/env bash
# M89, P38, P49. Bob adds 1 to the weir's count, and takes it off again. The office renumbers the weir. Only then does it enter a site under the old key, delete that, and enter another.
# Expected: his sync lands. Control: those sites get another key.
. "$(dirname "$0")/../lib.sh"
key=$(pick 1 7)
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 1), (2, 'ford', 2)" bob
edit bob "UPDATE sites SET n = n + 1 WHERE id = 1"; edit bob "UPDATE sites SET n = n - 1 WHERE id = 1"
send office "UPDATE sites SET id = 5 WHERE id = 1"
send office "INSERT INTO sites VALUES ($key, 'pool', 7)"
send office "DELETE FROM sites WHERE id = $key"
send office "INSERT INTO sites VALUES ($key, 'spring', 7)"
lands_with bob "SELECT id, n FROM sites WHERE name = 'weir'" 5,1
