# Dev, a curator, is revoked while the standby is down. His laptop can't reach the home, and makes the standby the home.
# Expected: Ana, who reaches the home and so can learn of the revocation, doesn't follow him. Control: he makes no move.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "$COUNTS"; joined ana dev; set_rules curators office@example.org,dev@example.org
must on office remote standby "$W/spare"; syncs ana dev
mv spare away; must on office members revoke dev@example.org; syncs office; mv away spare
if triggered; then offline run on dev remote home standby --force; edit dev "INSERT INTO counts VALUES (2, 99)"; offline run on dev sync; fi
edit ana "INSERT INTO counts VALUES (1, 12)"; does ana sync; does ana sync
does office sync
gives office "SELECT n FROM counts" 12
gives ana "SELECT n FROM counts" 12
