#!/usr/bin/env bash
# Ben's sync is saved, but stays in the queue since he can't download what has landed. The new release merges it.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
start_shuffles
keep ana seen; apply ana ana; must on ana sql "CREATE TABLE diary AS SELECT hex(randomblob(90000)) AS line"
ls host/packs >before; must on ana sync -m edits
pack=host/packs/$(ls -Sp host/packs | grep -v / | grep -vxFf before | head -n 1)
ben_shuffles
must mv "$pack" hidden; on ben --json sync | grep -q "\"queued\"" || { echo "set-up broke: nothing is queued"; exit 2; }
mv hidden "$pack"
upgrade
must on caz sql "CREATE TABLE upgraded (line TEXT)"; sends caz -m upgraded
judge
