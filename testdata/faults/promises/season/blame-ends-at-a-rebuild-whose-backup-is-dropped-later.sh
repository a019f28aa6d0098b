# Y57. A rebuild's original is dropped one commit later. Blame then credits every value to the office.
. "$(dirname "$0")/../../lib.sh"
own_settings
COUNTS="CREATE TABLE counts (plot TEXT PRIMARY KEY, n INTEGER"
season_survey "$COUNTS)" ana
save ana "INSERT INTO counts VALUES ('p1', 10)"
must on office sync
save office "ALTER TABLE counts RENAME TO backup; $COUNTS CHECK (n >= 0)); INSERT INTO counts SELECT * FROM backup $(pick '' '; DROP TABLE backup')"
! triggered || save office "DROP TABLE backup"
must on office blame counts p1
want "who counted" "$(grep '^n ' <<<"$said" | grep -o '<.*>')" "<ana@example.org>"
