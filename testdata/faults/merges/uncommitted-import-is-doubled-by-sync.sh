#!/usr/bin/env bash
# M27. The office and Ann both import one sheet of two sightings. Ann's import is still uncommitted when her sync --watch brings the office's.
# Expected: the shared table has each sighting once, and Ann's copies wait or are gone. Control: she commits before any sync.
# timed
. "$(dirname "$0")/../lib.sh"
printf 'site,species\nweir,heron\nmarsh,snipe\n' >"$W/sheet.csv"
for key in "" "id INTEGER PRIMARY KEY,"; do
  afresh; start "CREATE TABLE sightings ($key site TEXT, species TEXT)" ann
  [ -z "$key" ] || enter office "INSERT INTO sightings VALUES (7, 'ford', 'dipper')" # so that the two imports get different numbers
  must on office import sightings "$W/sheet.csv"; must on office sync -m Sheet
  must on ann import sightings "$W/sheet.csv"
  $(pick refresh true) ann
  quiet ann sync -m Sheet; must on office sync
  gives office "SELECT count(*) FROM sightings WHERE site <> 'ford'" 2
done
