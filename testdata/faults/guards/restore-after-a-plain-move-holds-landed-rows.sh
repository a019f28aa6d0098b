#!/usr/bin/env bash
# P89, P59. The home is moved without force, and backed up. The office commits a lock offline. Mal's row in that table lands, and Ana fetches it. The backup is restored
# at the same address, the office syncs its lock, and Ana puts the lost work back. Right: Mal's row is on main once she takes the fork. Control: the home has never moved.
# CASE=stick: the lock is made after that row has landed, and the office has the lost work from a stick.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (name TEXT PRIMARY KEY)"; rules; home=host
if triggered; then
  must on office remote add second "$W/second"; must on office sync second; must on office remote home second
  must on office remote remove origin; must on office remote remove second; must on office remote add origin "$W/second"; must on office sync; home=second
fi
id=0; for n in mal ana; do joins $n; save $n "INSERT INTO t VALUES ($((++id)))"; done
must on office sync; must cp -r $home backup
lock() { must on office rule locked species; must on office commit -m lock; }
by_stick() { [ "${CASE:-}" = stick ]; }
by_stick || lock
save mal "INSERT INTO species VALUES ('newt')"; save ana "INSERT INTO t VALUES (7)"
if by_stick; then must on ana remote add stick "$W/stick"; must on ana sync stick; sleep 2; lock; fi
rm -r $home; must cp -r backup $home
must on office remote recover; must on office sync
if by_stick; then must on office remote add stick "$W/stick"; does office sync stick; does office sync; else mend ana; fi
take_forks office
look "$W/$home"; want "the species on main" "$(ask new "SELECT name FROM species")" newt
