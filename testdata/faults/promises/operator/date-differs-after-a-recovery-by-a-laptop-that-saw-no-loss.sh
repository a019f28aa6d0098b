#!/usr/bin/env bash
# T40. Monday's backup is put back with cp -r, and the office, which never saw Tuesday's work, recovers it. It asks for a time on Tuesday.
# Right: it gets Ben's count, or is refused or warned. CONTROL=1: the office had synced on Tuesday night.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE counts (n INTEGER); INSERT INTO counts VALUES (10); CREATE TABLE notes (x TEXT)" ben
cp -r host backup
save ben "UPDATE counts SET n = 99"; tuesday=$(moment); save ben "INSERT INTO notes VALUES ('later')"
triggered || must on office sync
sleep 2.1 # the recovery comes in a later second
rm -rf host; cp -r backup host
must on office remote recover; must on office sync
save office "INSERT INTO notes VALUES ('Wednesday')"
run on office sql --format csv --at "$tuesday" "SELECT n FROM counts"
triggered && grep -q 'not settled' <<<"$said" && right "it is not called settled"
want "the answer" "$(tr -d '\r' <<<"$said" | paste -sd' ')" "n 99"
