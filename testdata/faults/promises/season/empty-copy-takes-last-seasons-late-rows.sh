# Y70. A table is renamed, and an empty one is made from it with WHERE 0. Last season's late row lands in the new table, unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT, cover INTEGER); INSERT INTO covers VALUES ('p1', 10)" ana
save office "ALTER TABLE covers RENAME TO covers_2025; CREATE TABLE covers $(pick 'AS SELECT * FROM covers_2025 WHERE 0' '(plot TEXT, cover INTEGER)')"
edit ana "INSERT INTO covers VALUES ('p3', 5)"
run on ana sync; ((code != 3)) || right "it waits"
want "2025" "$(ask ana "SELECT * FROM covers_2025 ORDER BY plot")" "p1,10 p3,5"
