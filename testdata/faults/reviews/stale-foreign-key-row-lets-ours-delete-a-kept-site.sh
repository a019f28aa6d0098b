#!/usr/bin/env bash
# Ana deletes a site, and Cy corrects the key of its count. The office accepts the deletion, while Tom, a second curator, keeps the site.
# The office then reviews Tom's decision together with an edit of Ben's. She takes Ben's row, and then Tom's side, which brings the site back.
# A foreign_key conflict row stays open, though the site is there. `resolve --ours` deletes the site and its count, and asks Tom's question again.
# Right: no conflict row says that the site is missing, and `resolve --ours` leaves the tables as they are.
# Control: Ben makes no late edit.
. "$(dirname "$0")/../lib.sh"
take() { must on "$1" sql "UPDATE trail_conflicts SET take = '$2' WHERE source LIKE '%/$3-%' AND kind = '$4'"; }
tables() { echo "$(ask office 'SELECT * FROM sites') / $(ask office 'SELECT * FROM counts')"; }
start "CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT);
  CREATE TABLE counts (site TEXT REFERENCES sites ON UPDATE CASCADE, species TEXT, note TEXT, n COUNTER, PRIMARY KEY (site, species));
  INSERT INTO sites VALUES ('W', 'weir'); INSERT INTO counts VALUES ('W', 'heron', 'old', 1)" ana ben cy tom
save ben "UPDATE counts SET n = n + 4"
clash ana "DELETE FROM counts; DELETE FROM sites"
clash cy "UPDATE counts SET species = 'egret'"
exits 3 on tom review; take tom ours ana foreign_key; take tom theirs cy delete; take tom ours ana delete
exits 3 on office review; take office theirs ana delete; take office ours cy tangle
must on office sync -m "The site is gone"; exits 3 on tom sync -m "The site stays"
! triggered || clash ben "UPDATE counts SET note = 'ben'"
exits 3 on office review; take office theirs ben delete; take office theirs tom tangle
on office conflicts
shown=$(tables); [[ $shown == W,weir* ]] || broke "the site was not kept"
on office resolve --ours
want "the tables after resolve --ours" "$(tables)" "$shown"
want "conflict rows" "$(ask office "SELECT count(*) FROM trail_conflicts")" 0
