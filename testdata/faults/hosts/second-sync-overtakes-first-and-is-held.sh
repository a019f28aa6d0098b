#!/usr/bin/env bash
# K13. most-rows is 1,000. Ana corrects 600 rows on Monday, and closes the lid on "saved". On Tuesday she corrects 600 others, and syncs.
# Right: all 1,200 land, since neither sync passes the rule. CONTROL=1: the office syncs in between.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT); CREATE TABLE notes (note TEXT);
  WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 3000) INSERT INTO t SELECT i, 'old' FROM s" ana
rules; save office "INSERT INTO notes VALUES ($BIG)"
edit ana "UPDATE t SET note = 'monday' WHERE id <= 600"; saved_only ana
triggered || must on office sync
sleep 7 # the night, after which she is no longer named as the lander
edit ana "UPDATE t SET note = 'tuesday' WHERE id > 600 AND id <= 1200"
does ana sync; must on office sync
want "corrections that landed" "$(ask office "SELECT count(*) FROM t WHERE note <> 'old'")" 1200
