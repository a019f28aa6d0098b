# F36. A file without keys has one row, gets another at its top, and is imported again. The first comes in twice, with no question.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone "CREATE TABLE seen (bird TEXT, n INTEGER)"
lines seen.csv bird,n heron,3
load seen seen.csv
lines seen.csv bird,n snipe,5 $(pick heron,3 '')
imports_or_asks 'again' office seen seen.csv
want "the birds" "$(ask office "SELECT sum(n) FROM seen")" 8
