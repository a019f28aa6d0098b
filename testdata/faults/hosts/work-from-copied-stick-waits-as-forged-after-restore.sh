#!/usr/bin/env bash
# Cy and then Dev are invited after the backup, and their work lands. Ana gets it from a stick that is a copy of the home's files. The backup is restored, and she syncs first.
# Right: her row lands, and so do theirs once the office takes any fork. CASE=push: Ben fills the stick with `push`. CASE=removed: he fills it with `sync`, and she then removes that remote.
# Control: he fills it with `sync`, and she keeps the remote.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)"; rules; joins ana; joins ben
for n in ana ben office ana; do must on $n sync; done
for n in ana ben; do must on $n remote add stick "$W/stick"; done
backup
joins cy; save cy "INSERT INTO t VALUES (1)"; must on office sync
joins dev; save dev "INSERT INTO t VALUES (2)"; must on ben sync origin
how=${CASE:-copy}; triggered || how=sync
case $how in copy) must cp -r host stick ;; push) must on ben push stick ;; *) must on ben sync stick ;; esac
must on ana sync stick
[ $how = removed ] && must on ana remote remove stick
put_back backup
edit ana "INSERT INTO t VALUES (3)"; does ana sync origin
[ $how = copy ] && must on office remote recover && take_forks office
look; want "the rows on main" "$(ask new "SELECT id FROM t")" "1 2 3"
