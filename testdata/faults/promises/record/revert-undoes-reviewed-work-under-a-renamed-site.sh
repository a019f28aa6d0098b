#!/usr/bin/env bash
# Y160. Ben names a plot's bird heron, and the office gives its site a new code. Ana, who has heard of neither and has a week of
# commits, names it heron too. Her row waits over its note, and the office lets it in. Ben then reverts his naming.
# Right: the revert asks, since Ana has typed the same value. CONTROL=1: the site keeps its code.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (code TEXT PRIMARY KEY); CREATE TABLE days (day INTEGER PRIMARY KEY);
  CREATE TABLE plots (site TEXT REFERENCES sites ON UPDATE CASCADE, no INTEGER, bird TEXT, note TEXT, PRIMARY KEY (site, no));
  INSERT INTO sites VALUES ('A'); INSERT INTO plots VALUES ('A', 1, 'unknown', 'none')" ana ben
save ben "UPDATE plots SET bird = 'heron'"; must on ben tag his
save ben "UPDATE plots SET note = 'far off'"
must on office sync
if triggered; then save office "UPDATE sites SET code = 'Z'"; fi
for day in 1 2 3 4 5 6; do edit ana "INSERT INTO days VALUES ($day)"; done
clash ana "UPDATE plots SET bird = 'heron', note = 'ringed'"
must on office sync; exits 3 on office review; must on office resolve --theirs; must on office sync -m review
must on ben sync; given "the plot" "$(ask ben "SELECT bird, note FROM plots")" heron,ringed
run on ben revert his
want "the exit code and the bird" "$code $(ask ben "SELECT bird FROM plots")" "3 heron"
