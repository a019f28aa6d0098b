#!/usr/bin/env bash
# A slip is put back before an import's commit, and another row of that sync clashes. Right: after the review, the next list asks.
. "$(dirname "$0")/../../lib.sh"
own_settings
# no control
start "CREATE TABLE homes (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO homes VALUES (1, 1), (2, 2)" ben
save ben "UPDATE homes SET n = 11 WHERE id = 1"
lines list.csv id,n 1,12 2,200 3,3; must on office import homes "$W/list.csv" --update
clash office "UPDATE homes SET n = 2 WHERE id = 2"
must on office review --reject "$(waiting)" -m no; must on office sync
lines next.csv id,n 2,200; imports_or_asks 'corrected' office homes "$W/next.csv" --update; wrong "the list went through"
