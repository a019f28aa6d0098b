#!/usr/bin/env bash
# T16. Ana shares a tag, and her laptop is never heard of again. The home goes down, and the office names a new one with --force.
# The old home comes back, and the office syncs with it and then with the new one, as docs/hosts.md says. Right: the tag is shared.
# CONTROL=1: the office had fetched the tag before the home went down.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY)" ana
save ana "INSERT INTO visits VALUES (1)"; must on ana tag report; must on ana push origin report
triggered || must on office sync
mv host down; mkdir moved
must on office remote add new "$W/moved"; must on office sync new; must on office remote home new --force
mv down host
former=$(on office remote | awk -v at="$W/host" '$2 == at { print $1 }'); [ -n "$former" ] || broke "no remote for the old home"
run on office sync "$former"; run on office sync; run on office remote remove "$former"
must "$T" clone "$W/moved" fresh
given "Ana's row" "$(ask fresh 'SELECT id FROM visits')" 1
on fresh tag | grep -qx report && right "the tag came over"
wrong "the old home's rows came over, and its shared tag did not"
