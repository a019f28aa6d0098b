# F45. A file without keys is imported twice. If one of its columns is private, all its rows come in twice, with no question.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE seen (bird TEXT, n INTEGER, place $(pick 'PRIVATE(office)' TEXT))"
printf '%s\n' bird,n,place heron,3,weir coot,12,fen rail,1,mill teal,4,ford >seen.csv
must on office import seen "$W/seen.csv"; must on office commit -m birds
run on office import seen "$W/seen.csv"
want "the birds" "$(ask office "SELECT sum(n) FROM seen")" 20
