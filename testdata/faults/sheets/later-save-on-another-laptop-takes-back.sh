#!/usr/bin/env bash
# One export is imported on two laptops before they sync, and one of them lacks an edit that it may have taken back.
# Right: just that edit waits, whoever syncs first, and either answer holds.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER)" ana ben
# take NAME EDIT: imports a save of the export.
take() { sed "$2" s.csv >save.csv; on "$1" import --replace s "$W/save.csv" || exit 1; }
begin() {
  work office "DELETE FROM s"
  work office "INSERT INTO s VALUES (1, 111), (2, 222)"
  rm -f s.csv
  quiet ana sync && quiet ben sync && quiet ana export s "$W/s.csv" || exit 2
}
# finish FIRST SECOND CLASHES SIDE ROWS
finish() {
  on "$1" sync -m Import; on "$2" sync -m Import
  on office sync; on office review
  want "the conflict rows" "$(ask office "SELECT row_key FROM trail_conflicts")" "$3"
  quiet office resolve "--$4"; on office sync -m Review
  want "the rows" "$(ask office "SELECT * FROM s")" "$5"
}
begin; take ana s/111/666/; take ben ''
want "what is left to commit" "$(on ben commit -m Nothing 2>&1 | grep -c 'nothing to commit')" 1
finish ana ben "[1]" theirs "1,111 2,222"
begin; take ana s/111/666/; take ben ''; finish ben ana "[1]" ours "1,111 2,222"
begin; take ana s/111/666/; take ben s/222/7/; finish ana ben "[1]" ours "1,666 2,7"
begin; take ana s/111/666/; take ben s/222/7/; finish ben ana "[1]" theirs "1,666 2,7"
begin; take ana '$a3,333,'; take ben s/222/7/; finish ana ben "[3]" theirs "1,111 2,7"
begin; take ana /^1,/d; take ben s/222/7/; finish ana ben "[1]" theirs "1,111 2,7"
begin; take ana s/111/666/; on ana sql "UPDATE s SET n = 111 WHERE id = 1"; take ben s/111/666/; finish ana ben "[1]" ours "1,111 2,222"
begin; take ana s/111/666/; take ben 's/111/666/; s/222/7/'; finish ben ana "" ours "1,666 2,7"
begin; take ana '$a3,333,'; take ben '$a3,333,'; finish ana ben "" ours "1,111 2,222 3,333"
begin; take ana s/^1,/5,/; take ben 's/^1,111/5,7/'; finish ana ben "" ours "2,222 5,7"
begin; take ana s/^1,/5,/; take ben ''; finish ana ben "[1]" theirs "1,111 2,222"
