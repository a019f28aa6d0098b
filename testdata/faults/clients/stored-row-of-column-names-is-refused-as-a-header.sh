#!/usr/bin/env bash
# F164. A table has a row whose cells are all names of its columns. Its export comes back with one more row, which is taken.
# CONTROL=1 has other words in that row.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE terms (term TEXT PRIMARY KEY, synonym TEXT); INSERT INTO terms VALUES ('brook', 'stream'), ($(pick "'synonym', 'term'" "'synod', 'council'"))"
must on office export terms "$W/terms.csv"
python3 - <<'END' || broke "can't add the row"
import csv
names = next(csv.reader(open("terms.csv", encoding="utf-8-sig")))
print(",".join({"term": "weir", "synonym": "dam"}.get(name, "") for name in names), file=open("terms.csv", "a"))
END
works imported office terms "$W/terms.csv" --update
want "the terms" "$(ask office "SELECT count(*) FROM terms")" 3
