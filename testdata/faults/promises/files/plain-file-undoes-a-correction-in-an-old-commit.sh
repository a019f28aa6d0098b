# T84. F15 with an import and a correction that 0.5.0 committed together, and noted nothing of. After the upgrade, the next list puts the slip back.
# In the control the new program does it all.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
NEW=$T
! triggered || T=$OLD5
alone
lines list.csv id,people 1,400
must on office import homes "$W/list.csv" --key id
edit office "UPDATE homes SET people = 4"
T=$NEW
CONTROL= # a refusal is right in both
echo 2,5 >>list.csv
imports_or_asks '--base' office homes "$W/list.csv" --update
want "the homes" "$(ask office "SELECT * FROM homes")" "1,4 2,5"
