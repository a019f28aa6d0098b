# T120. F15 with a list so large that its commit is not read row by row. Wrong: the next list puts the slip back.
# In the control the list is short.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
{ echo id,people; seq "$(pick 200000 2)" | sed 's/$/,400/'; } >list.csv
must on office import homes "$W/list.csv" --key id
edit office "UPDATE homes SET people = 4 WHERE id = 1"
CONTROL= # a refusal is right in both
echo 0,5 >>list.csv
imports_or_asks '--base' office homes "$W/list.csv" --update
want "the first home" "$(ask office "SELECT people FROM homes WHERE id = 1")" 4
