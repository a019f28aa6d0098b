# F80. A question of a nested repeat is renamed, and its old answers stay. Ana is then removed, and Bea moves up with her visit.
# Right: the visit keeps its weight, or it clashes. Wrong: the weight is gone, with exit 0. CONTROL=1: nobody is removed.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
# download HEADING WEIGHT NAME...: the last member has the visit.
download() {
  members name "${@:3}"
  local key="uuid:a/member[$(($# - 2))]"
  lines h-visit.csv "day,$1,PARENT_KEY,KEY" "Monday,$2,$key,$key/visit[1]"
  rm h.zip; must python3 -m zipfile -c h.zip h.csv h-member.csv h-visit.csv
}
download q1 61 Ana Bea; load --source h "$W/h.zip"
edit office "ALTER TABLE h_visit RENAME COLUMN q1 TO weight"
download weight '' Ana Bea; load --source h "$W/h.zip"
given "the spared weight" "$(ask office "SELECT day, weight FROM h_visit")" Monday,61
! triggered || download weight '' Bea
imports_or_asks weight office --source h "$W/h.zip"
want "Bea's visit" "$(ask office "SELECT day, weight FROM h_visit")" Monday,61
