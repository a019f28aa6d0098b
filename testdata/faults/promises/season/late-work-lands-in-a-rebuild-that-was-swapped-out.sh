# Y76. A rebuild is undone by swapping the names back. Late work lands in the discarded copy, unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
C="CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER)"
season_survey "$C; INSERT INTO covers VALUES ('p1', 10),('p2',20)" ana
save office "ALTER TABLE covers RENAME TO bak; $C; INSERT INTO covers SELECT * FROM bak"
! triggered || save office "ALTER TABLE covers RENAME TO failed; ALTER TABLE bak RENAME TO covers"
edit ana "INSERT INTO covers VALUES ('p3', 5); UPDATE covers SET cover=11 WHERE plot='p1'"
run on ana sync; ((code != 3)) || right "it waits"
want "covers" "$(ask ana "SELECT * FROM covers")" "p1,11 p2,20 p3,5"
