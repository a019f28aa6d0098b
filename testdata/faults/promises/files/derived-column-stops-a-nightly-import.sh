# F31. A nightly script imports a plain file, fills a column that the file lacks, and commits. From the second night on it is refused.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, grams REAL, kg REAL)"
lines t.csv id,grams 1,1000 2,5000
must on office import t t.csv --update
triggered && must on office sql "UPDATE t SET kg = grams / 1000"
must on office commit -m night
lines t.csv id,grams 1,2000 2,5000
run on office import t t.csv --update
want "the second night's exit code" $code 0
