#!/usr/bin/env bash
# T152. Ann gives one download --null 0 by a slip, which changes only rows of a repeat. All of them wait, and the office rejects
# them. The next night's import has no flag. The expected result is model-labelled.
# Right: the zeros stay, and the new one comes in. Control: the form's own row has a zero too, so that it is rejected as well.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann
downloads() {
  printf '%s\n' village,dogs,KEY "Oak,$(pick 1 0),uuid:a" ${2:+"Elm,0,uuid:b"} >h.csv
  printf '%s\n' name,cats,PARENT_KEY,KEY "Al,0,uuid:a,uuid:a/member[1]" "Bo,2,uuid:a,uuid:a/member[2]" >h-member.csv
  rm -f h.zip; must python3 -m zipfile -c h.zip h.csv h-member.csv
  run on ann import --source h "$PWD/h.zip" $1; ((code == 0)) || broke "the import failed"
}
downloads ""; must on ann sync -m Monday
hears office; rules locked h,h_member; hears ann
downloads "--null 0"; exits 3 on ann sync -m Tuesday
hears office; must on office review --reject "$(waiting)" -m no; hears office ann
given "the members with no cats" "$(ask ann "SELECT name FROM h_member WHERE cats = 0")" Al
downloads "" more
want "the zeros" "$(ask ann "SELECT name FROM h_member WHERE cats = 0 UNION ALL SELECT village FROM h WHERE village = 'Elm' AND dogs = 0")" "Al Elm"
