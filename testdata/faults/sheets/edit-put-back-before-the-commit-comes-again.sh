#!/usr/bin/env bash
# Ana imports an edited export, and changes the table again before she commits. Ben then imports a later save of the file.
# Right: he is asked if she took an edit back, and only then. No commit has the value that she took back.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE s (id INTEGER PRIMARY KEY, a TEXT, b TEXT); INSERT INTO s VALUES (1, 'weir', 'x'), (2, 'ford', 'y'), (3, 'dam', 'z')" ana ben
# check EDIT SQL QUESTIONS [undo]: with undo, she first commits the import and undoes that.
check() {
  rm -f s.csv
  quiet ben restore s
  quiet ana export s "$W/s.csv" || exit 2
  sed -i "$1" s.csv
  on ana import --replace s "$W/s.csv" || exit 1
  [ -z "${4:-}" ] || { on ana commit -m Hasty && on ana undo; } || exit 1
  on ana sql "$2" && on ana sync -m Import && on ben sync || exit 1
  sed -i s/,z/,zz/ s.csv
  earlier=$(on ben import --replace --dry-run s "$W/s.csv" 2>&1 | grep -o -m1 -e '--same-as [a-z0-9]\{10\} ')
  want "questions" "$(on ben import --replace s "$W/s.csv" $earlier 2>&1 | grep -c 'taken back before that commit')" "$3"
  want "the rows" "$(ask ben "SELECT id, a FROM s")" "$(ask ana "SELECT id, a FROM s")"
}
check s/weir/a-secret/ "UPDATE s SET a = 'weir' WHERE id = 1" 1
check 's/weir/a-secret/; s/,y,/,yy,/' "UPDATE s SET a = 'weir' WHERE id = 1" 1
check '$a4,a-secret,,' "DELETE FROM s WHERE id = 4" 1
check /^1,/d "INSERT INTO s VALUES (1, 'weir', 'x')" 1
check s/weir/a-secret/ "UPDATE s SET a = 'weir' WHERE id = 1" 1 undo
check s/weir/mill/ "UPDATE s SET b = 'zz' WHERE id = 3" 0
want "the later edit" "$(ask ben "SELECT b FROM s WHERE id = 3")" zz
check s/mill/pool/ "SELECT 1" 0 undo
check s/pool/fen/ "ALTER TABLE s ADD c INTEGER" 0
unsent a-secret
