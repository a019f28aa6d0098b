#!/usr/bin/env bash
# T30. The home is lost, and the office, which never saw Tuesday's work, names a new one by force. It asks for a time on Tuesday.
# Right: it gets Ben's count, or is refused or warned. CONTROL=1: the office had synced on Tuesday night.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE counts (n INTEGER); INSERT INTO counts VALUES (10); CREATE TABLE notes (x TEXT)" ben
save ben "UPDATE counts SET n = 99"; tuesday=$(moment); save ben "INSERT INTO notes VALUES ('later')"
triggered || must on office sync
rm -rf host; mkdir moved
must on office remote add new "$W/moved"; must on office sync new; must on office remote home new --force
save office "INSERT INTO notes VALUES ('Wednesday')"
run on office sql --format csv --at "$tuesday" "SELECT n FROM counts"
triggered && grep -q 'not settled' <<<"$said" && right "it is not called settled"
want "the answer" "$(tr -d '\r' <<<"$said" | paste -sd' ')" "n 99"
