#!/usr/bin/env bash
# A327. Ana and Ben each enter a heron in visit 1, and his waits. The office corrects the visit's number: first before they sync, and then after.
# Right (model-labelled): resolve --add gives 2 herons either way. Control: another visit is renumbered.
. "$(dirname "$0")/../lib.sh"
renumber() { must on office sync; save office "UPDATE visits SET id = 10 WHERE id = $(triggered && echo 1 || echo 2)"; }
for when in before after; do
  mkdir "$W/$when"; cd "$W/$when" || exit 2
  start "CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO visits VALUES (1), (2);
    CREATE TABLE counts (visit INTEGER REFERENCES visits ON UPDATE CASCADE, species TEXT, n INTEGER, PRIMARY KEY (visit, species))" ana ben
  if [ $when = before ]; then renumber; fi
  save ana "INSERT INTO counts VALUES (1, 'heron', 1)"
  clash ben "INSERT INTO counts VALUES (1, 'heron', 1)"
  if [ $when = after ]; then renumber; fi
  must on office sync; exits 3 on office review; conflicts office; does office resolve --add
  sums="${sums:+$sums }$(ask office "SELECT n FROM counts")"
done
want "the herons" "$sums" "2 2"
