# F34. ODK never got the encrypted data of one new submission. A feed with --replace is refused every night, though it would delete nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines h.csv village,KEY,SubmitterID,Status Oak,uuid:a,1,
load --source h h.csv --replace
triggered && echo ",uuid:b,1,missing encrypted form data" >>h.csv
echo Elm,uuid:c,1, >>h.csv
run on office import --source h h.csv
want "the villages" "$(ask office "SELECT village FROM h WHERE village IS NOT NULL ORDER BY KEY")" "Oak Elm"
