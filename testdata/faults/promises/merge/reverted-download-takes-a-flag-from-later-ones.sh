#!/usr/bin/env bash
# T173. Tuesday's download is given --null -99. Wednesday's inherits that, and its -99 is stored as NULL. Tuesday's commit is then
# reverted. Thursday's download has Wednesday's row unchanged.
# Right (model-labelled): that row's cell stays NULL, or the import asks. Control: nothing is reverted.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (species TEXT PRIMARY KEY, n INTEGER)" ann
night() { echo "$1" >>d.csv; must on ann import birds "$PWD/d.csv" --source f "${@:2}"; must on ann sync -m night; }
echo species,n >d.csv; night owl,1
night test,5 --null -99; tuesday=$(last ann)
night coot,-99
if triggered; then must on ann revert "$tuesday"; hears ann; fi
given "the coots" "$(ask ann "SELECT count(*) FROM birds WHERE species = 'coot' AND n IS NULL")" 1
sed -i /^test/d d.csv; echo rail,2 >>d.csv
run on ann import birds "$PWD/d.csv" --source f
! { triggered && refused null; } || right "it asks"
((code == 0)) || wrong "the import failed"
want "the cells with -99" "$(ask ann "SELECT count(*) FROM birds WHERE n = -99")" 0
