#!/usr/bin/env bash
# The curator's last sync waits whole, and she moves the home with the three commands of docs/hosts.md. She follows the refusal's advice twice.
# Expected: the home moves, or the refusal says that her waiting work must be reviewed or pulled first. CONTROL=1: her sync doesn't clash.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, '')"
must on office rule hold backlog; must on office sync -m rule; cloned ana
control || send ana "UPDATE sites SET name = 'weir'"
must on office sql "UPDATE sites SET name = 'ford'"; quiet office sync -m work
must on office remote add new "$W/second"; must on office sync new
for _ in 1 2 3; do
  heard=$(on office remote home new 2>&1) && exit 0
  echo "$heard"; grep -qiE 'review|pull|wait' <<<"$heard" && exit 0
  quiet office sync origin; quiet office sync new
done
exit 1
