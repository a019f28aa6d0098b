#!/usr/bin/env bash
# A58. Jars lose their site by SET NULL. Ann adds to each, and enters two more. Later she deletes a site, and the lock holds that.
# The curator answers ours. Right: all of her work on jars stands, and each has its site. Control: she deletes a site without jars.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; INSERT INTO sites VALUES ('C', 'pool', 3, 0);
  CREATE TABLE jars (id TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE SET NULL, n COUNTER); INSERT INTO jars VALUES ('J1', 'A', 1), ('J2', 'C', 2)" ann
rules locked sites; hears ann
edit ann "UPDATE jars SET n = n + 10; INSERT INTO jars VALUES ('J3', 'A', 3), ('J4', 'C', 4)"
clash ann "DELETE FROM sites WHERE code = '$(pick A B)'"
hears office; exits 3 on office review "$(ask office "SELECT DISTINCT branch FROM trail_held")"
must on office resolve --ours
must on office sync -m "The site stays"
want "the jars" "$(ask office "SELECT group_concat(site || n, ' ') FROM jars")" "A11 C12 A3 C4"
