#!/usr/bin/env bash
# Ana pushes the tag "june" to the crew's drive. Ben shares another "june" at home, and the office fetches it. The home dies, and the office names the drive.
# Expected: the move is refused, or "june" still gives Ben's commit. CONTROL=1: Ana pushes no tag.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana ben
must on ana remote add drive "$W/drive"; must on ana sync drive
if triggered; then must on ana tag june; must on ana push drive june; fi
save ben "INSERT INTO t VALUES (1, 'ben')"; must on ben tag june; must on ben push origin june; must on office sync
rm -rf host; must on office remote add drive "$W/drive"
refuses 'june|tag' office remote home drive --force && exit 0
does office sync drive
look "$W/drive"; want "rows at june" "$(on new sql --at june --format csv "SELECT count(*) FROM t" | tail -n 1 | tr -d '\r')" 1
