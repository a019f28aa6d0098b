#!/usr/bin/env bash
# An export's only edit agrees with the table. Ben then puts the old value back, and the file comes again.
# Right: the old value stays on his laptop, and Ana's asks. An untouched export, or a repeat, leaves nothing to commit.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO s VALUES (1, 111), (2, 222)" ana ben
take() { on "$1" import --update s "$W/$file" "${@:2}"; }
n() { ask "$1" "SELECT n FROM s WHERE id = 1"; }
is_clean() { want "$1" "$(on ben status | grep -c 'nothing to commit')" 1; }
for format in csv xlsx; do
  file=s.$format
  quiet ana export s "$W/$file" || exit 2
  work ben "UPDATE s SET n = 666 WHERE id = 1"
  take ben || exit 1
  is_clean "clean after an untouched export"

  file=edited.$format
  if [ $format = csv ]; then sed s/,111,/,666,/ s.csv >$file; else xl s.xlsx $file '>111<' '>666<' || exit 2; fi
  take ben && on ben sync -m Import || exit 1
  work ben "UPDATE s SET n = 111 WHERE id = 1"
  take ben || exit 1
  want "Ben's value" "$(n ben)" 111
  is_clean "clean after a repeat"

  quiet ana sync
  want "Ana's questions" "$(take ana 2>&1 | grep -c 'has been taken back since')" 1
  want "Ana's value" "$(n ana)" 111
  take ana --same-as none || exit 1
  want "the value from a separate copy" "$(n ana)" 666
  quiet ana restore s || exit 2
done
