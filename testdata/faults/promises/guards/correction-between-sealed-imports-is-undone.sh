# Ana imports a list with a late value, corrects a count, and imports another list, in three commits that one then replaces.
# Right: a later list that still has the slip asks, or keeps the correction. CONTROL=1: she has no late value.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE homes (id INTEGER PRIMARY KEY, n INTEGER, phone TEXT); INSERT INTO homes VALUES (1, 1, NULL)" ana; reader ana
save office "ALTER TABLE homes ALTER COLUMN phone TYPE PRIVATE(office)"
lines first.csv id,n,phone "2,200,$(pick "$SECRET" "")"; must on ana import homes "$W/first.csv" --update; must on ana commit -m first
edit ana "UPDATE homes SET n = 2 WHERE id = 2"
lines second.csv id,n 7,7; must on ana import homes "$W/second.csv" --update; must on ana sync -m second
lines third.csv id,n 2,200 8,8; run on ana import homes "$W/third.csv" --update
want "the second home" "$(ask ana "SELECT n FROM homes WHERE id = 2")" 2
kept_secret
