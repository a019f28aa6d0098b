# Y27: the answer both makes two sites of a new key and an edit. The count that Ana entered at her site lands at the other.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT); CREATE TABLE counts (site TEXT REFERENCES sites ON UPDATE CASCADE, species TEXT, n INTEGER, PRIMARY KEY (site, species)); INSERT INTO sites VALUES ('weir', NULL)" ana ben
save ben "UPDATE sites SET note = 'deep'"
edit ana "$(pick "UPDATE sites SET code = 'ford'" "DELETE FROM sites; INSERT INTO sites VALUES ('ford', NULL)")"
clash ana "INSERT INTO counts VALUES ('ford', 'midge', 7)"
exits 3 on office review
run on office resolve --both; ((code == 0)) || right "refused"
run on office sync -m "They are two sites"; ((code == 0)) || right "it asks again"
given "the sites" "$(ask office "SELECT code FROM sites")" "ford weir"
want "her count" "$(ask office "SELECT * FROM counts")" ford,midge,7
