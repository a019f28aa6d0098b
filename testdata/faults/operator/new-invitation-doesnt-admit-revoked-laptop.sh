#!/usr/bin/env bash
# Ana's laptop goes missing and is revoked. It turns up, and she takes a new invitation with `join`, which docs/members.md says lets it in again.
# Expected: her next work lands. CONTROL=1: she syncs once, and so learns of the revocation, before she edits.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)"; joined ana
send ana "INSERT INTO counts VALUES (1, 12)"; must on office sync
must on office members revoke ana@example.org
must on office invite new.invitation --name "ana <ana@example.org>"; must as ana join new.invitation ana
control && must on ana sync
must on ana sql "INSERT INTO counts VALUES (2, 5)"; on ana sync -m work; on ana sync
must on office sync; on office members
want "rows on main" "$(ask office "SELECT count(*) FROM counts")" 2
