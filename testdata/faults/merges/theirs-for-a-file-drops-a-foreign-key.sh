#!/usr/bin/env bash
# An export comes back without the weir. Meanwhile the weir or its sample has got another key.
# Expected: theirs is refused for the sample, the foreign key stays, and the advice works. Control: the file lacks the marsh, which has no sample.
. "$(dirname "$0")/../lib.sh"
for since in "UPDATE sites SET id = 5 WHERE id = 1" "UPDATE samples SET jar = 3; INSERT INTO sites VALUES (3, 'ford')"; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE samples (site INTEGER REFERENCES sites (id) ON UPDATE CASCADE, jar INTEGER, PRIMARY KEY (site, jar));
    INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh'); INSERT INTO samples VALUES (1, 1)"
  must on office export sites "$PWD/sites.csv"
  sed -i "/,$(pick weir marsh)/d" sites.csv
  edit office "$since"
  if [ "$CONTROL" != 1 ]; then
    clashing office import sites "$PWD/sites.csv" --replace
    run on office resolve --theirs
    asked office && grep -q "import the file again" <<<"$said" || wrong "theirs was taken, and samples has $(ask office "SELECT * FROM samples")"
    must on office merge --abort
    enter office "DELETE FROM samples"
  fi
  on office import sites "$PWD/sites.csv" --replace || must on office resolve --theirs
  gives office "SELECT name FROM sites WHERE id <> 3" "$(pick marsh weir)"
  ! quiet office sql "INSERT INTO samples VALUES (9, 9)" || wrong "the foreign key is gone"
done
