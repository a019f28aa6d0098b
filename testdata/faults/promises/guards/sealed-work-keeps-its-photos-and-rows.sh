# Ana's late work has a photo, a renumbered site, equal rows without a key and a returning export. The office renumbers the other site meanwhile.
# Right: the office gets each once, on an encrypted host too. CONTROL=1: she has no late value.
. "$(dirname "$0")/../../lib.sh"
own_settings
ENCRYPT=--encrypt private_survey "$SITES; CREATE TABLE nests (site INTEGER REFERENCES sites ON UPDATE CASCADE, phone TEXT, photo FILE)" ana
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office); UPDATE sites SET id = 20 WHERE id = 2"
head -c 300000 /dev/urandom >nest.jpg
edit ana "INSERT INTO nests VALUES (2, $(pick "'$SECRET'" NULL), attach('$W/nest.jpg')), (1, NULL, NULL), (1, NULL, NULL)"
must on ana export sites "$W/sites.csv"; sed -i s/weir/dam/ sites.csv; must on ana import sites "$W/sites.csv" --update
edit ana "UPDATE sites SET id = 10 WHERE id = 1"
if triggered; then exits 8 on ana sync; must on ana resolve --ours; must on ana commit -m merged; fi # a late value under a renumbered parent is asked about
syncs ana office
want "the nests" "$(ask office "SELECT site || name || ifnull(reveal(phone), '') FROM nests JOIN sites ON site = id ORDER BY site")" "10dam 10dam 20ford$(pick "$SECRET" "")"
must on office sql "SELECT writefile('$W/back.jpg', photo) FROM nests WHERE photo IS NOT NULL"; cmp nest.jpg back.jpg || wrong "the photo"
must on office verify --merges
! grep -rqaF "$SECRET" office || wrong "the office's history has the plain value"
