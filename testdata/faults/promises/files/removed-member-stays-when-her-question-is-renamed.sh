# F72. Ana is removed from a household on the day that the question of names is renamed, so Bea moves up with an empty name.
# Right: Bea stays, or it clashes. Wrong: Bea is deleted, and Ana stays.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
members sex,q1 f,Ana f,Bea
load --source h "$W/h.zip"
edit office "ALTER TABLE h_member RENAME COLUMN q1 TO name"
if triggered; then members sex,name f,; else members sex,q1 f,Bea; fi
imports_or_asks name office --source h "$W/h.zip"
want "the members" "$(ask office "SELECT name FROM h_member")" Bea
