#!/usr/bin/env bash
# A survey of 0.2.0 lives in a folder, and has two curators and a locked table. Ben, who has only the crew's stick, upgrades first and names that. Ana, a member, was cloned
# from the stick, and has the real host as "town". She syncs with both. Cy, in town, then empties the locked table by mistake.
# Expected: Ana is asked which is the home, and once the office has named it the locked table has its rows. CONTROL=1: the office upgrades first.
. "$(dirname "$0")/../lib.sh"
own_settings
P=${OLD2:?give a build of e862b83}
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY); CREATE TABLE species (code TEXT PRIMARY KEY); INSERT INTO species VALUES ('a'), ('b')"
must on office rule curators office@example.org,ben@example.org; must on office rule locked species; must on office sync -m rules
cloned cy dev
must on dev remote add stick "$W/stick"; must on dev sync stick; must as ben clone "$W/stick" ben; must as ana clone "$W/stick" ana
must on ana remote add town "$W/host"; must on ana sync town
P=
control && { must on office remote home origin; must on office sync; }
must on ben sql "INSERT INTO counts VALUES (1)"; must on ben remote home origin; on ben sync -m count
on ana sync; on ana sync town
must on cy sql "DELETE FROM species"; on cy sync -m slip
on office sync; on office remote home origin || on office remote home origin --force; on office sync
want "the locked table" "$(ask office "SELECT count(*) FROM species")" 2
