#!/usr/bin/env bash
# Q18. A TEXT column of 18-digit tag numbers becomes REAL. Right: that is refused, as it is for an INTEGER column with those numbers.
# CONTROL=1: the column is an INTEGER.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init a
must on a sql "CREATE TABLE fish (id INTEGER PRIMARY KEY, tag $(pick TEXT INTEGER)); INSERT INTO fish VALUES (1, '985121021234567891'), (2, '985121021234567892')"
run on a sql "ALTER TABLE fish ALTER COLUMN tag TYPE REAL"
refused "does not fit" && right "it is refused"
want "different tags" "$(ask a 'SELECT count(DISTINCT tag) FROM fish')" 2
