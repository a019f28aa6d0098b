# F10. A source leaves out the members' names. On the server Bea replaces Ana, with the same other answers, and gets Ana's lab result.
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
edit office "ALTER TABLE h_member ADD COLUMN lab TEXT; UPDATE h_member SET lab = 'positive'"
! triggered || download 1 Bea
imports_or_asks 'member' office --source h "$W/h.zip"
want "members with Ana's result" "$(ask office "SELECT count(lab) FROM h_member")" "$(pick 0 1)"
