# F47. A repeat has private names, and a table refers to its rows. One corrected village has a non-reader's every download refused, new submissions too.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" bot
download() {
  printf '%s\n' village,KEY "$@" >h.csv
  printf '%s\n' name,age,PARENT_KEY,KEY 'Ana,30,uuid:a,uuid:a/member[1]' 'Bo,4,uuid:a,uuid:a/member[2]' >h-member.csv
  rm -f h.zip; must python3 -m zipfile -c h.zip h.csv h-member.csv
}
download Oka,uuid:a
must on office import --source h "$W/h.zip" --type 'member.name=PRIVATE(office)'; must on office commit -m first
save office "CREATE TABLE lab (id INTEGER PRIMARY KEY, member TEXT REFERENCES h_member); INSERT INTO lab VALUES (1, 'uuid:a/member[1]')"
syncs bot
download "$(pick Oak Oka),uuid:a" Elm,uuid:b
run on bot import --source h "$W/h.zip" --private keep
((code == 0 || code == 3)) || wrong "the whole download is refused, where the guide promises a conflict row"
want "the households" "$(ask bot "SELECT count(*) FROM h")" 2
