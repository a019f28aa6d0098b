# F10. A source leaves out the members' names. Bea replaces Ana, with the same other answers, and gets Ana's row in the office's table of results.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
# download EDITS NAME
download() {
  lines h.csv village,KEY,Edits "Oak,uuid:a,$1"
  lines h-member.csv name,sex,PARENT_KEY,KEY "$2,f,uuid:a,uuid:a/member[1]"
  rm -f h.zip; must python3 -m zipfile -c h.zip h.csv h-member.csv
}
download 0 Ana
load --source h "$W/h.zip" --ignore member.name
edit office "CREATE TABLE lab (id INTEGER PRIMARY KEY, member TEXT REFERENCES h_member, result TEXT); INSERT INTO lab VALUES (1, 'uuid:a/member[1]', 'positive')"
! triggered || download 1 Bea
imports_or_asks 'member' office --source h "$W/h.zip"
want "members with Ana's result" "$(ask office "SELECT count(*) FROM lab JOIN h_member ON member = KEY")" "$(pick 0 1)"
