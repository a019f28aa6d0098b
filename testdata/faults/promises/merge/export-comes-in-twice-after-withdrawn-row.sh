#!/usr/bin/env bash
# A201. Ann adds 20 rows to her export and corrects a count, which Bob has corrected too. The 20 land, and she withdraws
# the count that waits with revert origin/BRANCH. She adds one more row to her file, and imports it again.
# Right: the 20 rows are there once. Control: the office turns her count down.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
must on ann export birds "$PWD/ann.csv"
sed -i 's/^1,A,owl,1,/1,A,owl,3,/' ann.csv
for i in $(seq 20); do echo ",B,sp$i,$((i + 10)),"; done >>ann.csv
save bob "UPDATE birds SET n = 2"
must on ann import birds "$PWD/ann.csv" --update; exits 3 on ann sync -m Monday
if triggered; then must on ann revert "origin/$(waiting)"; else answers ours; fi
hears ann
given "the rows" "$(ask ann "SELECT count(*) FROM birds")" 21
echo ",A,coot,7," >>ann.csv
run on ann import birds "$PWD/ann.csv" --update
! refused "same-as" || right "it asks"
if ((code == 3)); then
  [ "$(ask ann "SELECT row_key FROM trail_conflicts")" = "[1]" ] || right "it asks about more than the count"
  must on ann resolve --ours
fi
asks ann sync -m Friday; hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 22
