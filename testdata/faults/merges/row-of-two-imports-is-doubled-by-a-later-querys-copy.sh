#!/usr/bin/env bash
# Ana and Ben import one export, which has a new sample. Hers lands, and Ben renumbers the samples by a query.
# His sync must wait, or leave that sample there once. Control: he renumbers with UPDATE.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE samples (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO samples VALUES (1, 'kick', NULL)" ana ben
must on ana export --all "$W/survey.sqlite"
lite "$W/survey.sqlite" "INSERT INTO samples VALUES (8, 'net', NULL)"
for name in ana ben; do must on $name import --all "$W/survey.sqlite"; must on $name commit -m file; done
must on ana sync
must on ben sql "$(pick "CREATE TABLE list AS SELECT * FROM samples; DELETE FROM samples;
  INSERT INTO samples SELECT id + 100, name, 'checked' FROM list; DROP TABLE list" "UPDATE samples SET id = id + 100, note = 'checked'")"
must on ben commit -m renumber
lands_or_waits ben "SELECT name FROM samples ORDER BY 1" "kick net"
