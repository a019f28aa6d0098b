#!/usr/bin/env bash
# A visit is keyed by site and number, and may follow an earlier visit to that site. One UPDATE corrects the site's name in all three
# visits, marks them as checked and adds 3 to each count. Expected: all three get all of that, as in SQLite, or the statement is refused.
# CONTROL=1 has visits that follow no other.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
rows="('wier', 1, NULL, 0, 10), ('wier', 2, 1, 0, 10), ('wier', 3, 2, 0, 10)"
[ -n "${CONTROL:-}" ] && rows="('wier', 1, NULL, 0, 10), ('wier', 2, NULL, 0, 10), ('wier', 3, NULL, 0, 10)"
A sql "CREATE TABLE visits (site TEXT, no INTEGER, follows INTEGER, checked INTEGER, n COUNTER, PRIMARY KEY (site, no),
  FOREIGN KEY (site, follows) REFERENCES visits (site, no) ON UPDATE CASCADE); INSERT INTO visits VALUES $rows" || exit 2
try a sql "UPDATE visits SET site = 'weir', checked = 1, n = n + 3 WHERE site = 'wier'"
want "the visits" "$(ask a "SELECT site, no, checked, n FROM visits")" "weir,1,1,13 weir,2,1,13 weir,3,1,13"
