# F73. Two laptops import one edited household whose members' names are left out, so each replaces their rows. That merges, and the feed goes on.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" ben
# download EDITS SEX
download() {
  lines h.csv village,KEY,Edits "Oak,uuid:a,$1"
  lines h-member.csv name,sex,PARENT_KEY,KEY "Ana,$2,uuid:a,uuid:a/member[1]" "Bo,m,uuid:a,uuid:a/member[2]"
  rm -f h.zip; must python3 -m zipfile -c h.zip h.csv h-member.csv
}
download 0 f
load --source h "$W/h.zip" --ignore member.name
must on office sync; must on ben sync
download 1 f
must on office import --source h "$W/h.zip"
! triggered || must on ben import --source h "$W/h.zip"
must on office sync -m night; must on ben sync -m night; must on office sync
for edits in 2 3; do
  download "$edits" x
  must on ben import --source h "$W/h.zip"; must on ben sync -m night
done
must on office sync
want "the members" "$(ask office "SELECT sex FROM h_member")" "x m"
