# F37. A feed's third row has its own key and no remark, and its counts happen to be the sums of the first two. The night is refused.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines h.csv id,remark,adults,young 1,wet,1,2 2,dry,2,3
load --source h h.csv --key id
echo "3,,$(pick 3,5 4,6)" >>h.csv
run on office import --source h h.csv
want "the rows" "$(ask office "SELECT id FROM h")" "1 2 3"
