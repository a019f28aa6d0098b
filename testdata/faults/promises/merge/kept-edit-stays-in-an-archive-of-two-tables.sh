#!/usr/bin/env bash
# Y163. The office makes a backup of the spring's plots. Its next commit moves the spring's and the summer's plots to one archive.
# Ana's edit of a spring plot waits, and the office keeps it. Right: the plot is back, and leaves the archive, and the backup is whole.
# CONTROL=1: the summer's plots are moved by a commit of their own.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE spring (plot TEXT PRIMARY KEY, n INTEGER); CREATE TABLE summer (plot TEXT PRIMARY KEY, n INTEGER);
  CREATE TABLE archive (plot TEXT PRIMARY KEY, n INTEGER); INSERT INTO spring VALUES ('p1', 10), ('p2', 20); INSERT INTO summer VALUES ('q1', 30)" ana
moves() { must on office sql "INSERT INTO archive SELECT * FROM $1; DELETE FROM $1"; }
save office "CREATE TABLE backup AS SELECT * FROM spring"
moves spring; triggered || must on office commit -m spring
moves summer; must on office sync -m archive
clash ana "UPDATE spring SET n = 11 WHERE plot = 'p1'"
answers theirs
want "the kept plot" "$(ask office "SELECT * FROM spring")" p1,11
want "the backup" "$(ask office "SELECT plot FROM backup ORDER BY 1")" "p1 p2"
want "the archive" "$(ask office "SELECT plot FROM archive ORDER BY 1")" "p2 q1"
