# F36. A file without keys gets a new row at its top, and is imported again. All its old rows come in twice, with no question.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone "CREATE TABLE seen (bird TEXT, n INTEGER)"
old=(heron,3 coot,12 rail,1 teal,4)
lines seen.csv bird,n "${old[@]}"
load seen seen.csv
triggered || old=()
lines seen.csv bird,n snipe,5 "${old[@]}"
imports_or_asks 'again' office seen seen.csv
want "the birds" "$(ask office "SELECT sum(n) FROM seen")" 25
