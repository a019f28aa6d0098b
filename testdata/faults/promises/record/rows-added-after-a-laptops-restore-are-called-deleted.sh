#!/usr/bin/env bash
# B121. Ana's folder is backed up while her linked file has a new row. She adds a heron there and syncs. Her folder is then put back, and she adds an otter.
# The office answers any conflict row for the waiting work. Right: nobody deleted a row, so all three are there.
# CONTROL=1: she syncs before the backup, so that its linked file has no edit.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE seen (what TEXT)" ana
must on ana link "$PWD/ana/survey.sqlite"
lite ana/survey.sqlite "INSERT INTO seen (what) VALUES ('dipper')"
triggered || must on ana sync
cp -a ana backup
lite ana/survey.sqlite "INSERT INTO seen (what) VALUES ('heron')"; must on ana sync
rm -rf ana; mv backup ana
lite ana/survey.sqlite "INSERT INTO seen (what) VALUES ('otter')"; run on ana sync
must on office sync; run on office review; run on office conflicts; run on office resolve --theirs; must on office sync -m review
want "the rows" "$(ask office "SELECT what FROM seen ORDER BY 1")" "dipper heron otter"
