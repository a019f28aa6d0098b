#!/usr/bin/env bash
# Two members leave a source's JSON. The answer that the import offers may empty only those that its question names.
# In the control one member leaves.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
echo '[{"_id":1,"age":9,"weight":30},{"_id":2,"age":7,"weight":30}]' > h.json
must on office import --source h h.json; must on office commit -m first
weight=$(pick '' ',"weight":30')
echo "[{\"_id\":1$weight},{\"_id\":2$weight}]" > h.json
run on office import --source h h.json
refused "no object has age" || wrong "no question"
question=$said
works on office import --source h h.json --same-as "$(awk '$1 == "--same-as" { print $2 }' <<<"$question")"
want "ages" "$(ask office "SELECT count(age) FROM h")" 0
weights=2
grep -q weight <<<"$question" && weights=0
want "weights" "$(ask office "SELECT count(weight) FROM h")" $weights
