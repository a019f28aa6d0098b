# T66. A revocation is committed, but doesn't reach the host, as after a kill or with the drive out. The same command then says that all is revoked.
# Right: it sends the revocation, or says to sync. In the control the first one got through.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE notes (note TEXT PRIMARY KEY)"; rules; joins ben; must on office sync
! triggered || mv host away
run on office members revoke ben@example.org
! triggered || mv away host
run on office members revoke ben@example.org
! grep -qi sync <<<"$said" || right "it says to sync"
edit ben "INSERT INTO notes VALUES ('a thief')"
run on ben sync
want "the revoked laptop's exit code" "$code" 3
