#!/usr/bin/env bash
# B120. The weir has 10. Ana adds 3 and a sample, and later deletes the weir. That waits, since Ben has added 5. Ben then deletes it too, and Cy's sample waits.
# The office reviews Ana's branch, which now has no clash, while Tom reviews Cy's and keeps the weir. Whatever is asked, the weir is kept.
# Right: it has 18 and both samples. CONTROL=1: Tom hears of the office's review before he begins his own.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO sites VALUES (1, 10);
  CREATE TABLE samples (id TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE)" ana ben cy tom
edit ana "UPDATE sites SET n = n + 3; INSERT INTO samples VALUES ('ana', 1)"
save ben "UPDATE sites SET n = n + 5"; clash ana "DELETE FROM sites"; save ben "DELETE FROM sites"
must on office sync; must on office review
triggered || must on office sync
clash cy "INSERT INTO samples VALUES ('cy', 1)"
must on tom sync; exits 3 on tom review "$(on tom review --list | grep -o '^review/cy[^ ]*')"
must on tom resolve --theirs; must on tom sync -m "Keep the weir"
run on office sync; run on office review; run on office resolve --ours; must on office sync -m review
given "the sites" "$(ask office "SELECT id FROM sites")" 1
want "the count and the samples" "$(ask office "SELECT n FROM sites") $(ask office "SELECT id FROM samples")" "18 ana cy"
