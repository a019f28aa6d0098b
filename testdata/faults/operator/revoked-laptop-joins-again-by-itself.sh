#!/usr/bin/env bash
# Ana takes a second invitation on her admitted laptop, as the setup guide has her do for a new key, and deletes the file. The laptop is stolen, and
# revoked with --key. The thief syncs, and empties a table. Expected: that waits. CONTROL=1: she took no second invitation.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)"; joined ana
send ana "INSERT INTO counts VALUES (1, 12)"; must on office sync
if ! control; then must on office invite new.invitation --name "ana <ana@example.org>"; must as ana join new.invitation ana; fi
rm ./*.invitation; send ana "INSERT INTO counts VALUES (2, 5)"; must on office sync
must on office members revoke ana@example.org --key "$(on ana members key | head -c 16)"
must on ana sync; must on ana sql "DELETE FROM counts"; on ana sync -m work
on office sync; on office members
want "rows on main" "$(ask office "SELECT count(*) FROM counts")" 2
