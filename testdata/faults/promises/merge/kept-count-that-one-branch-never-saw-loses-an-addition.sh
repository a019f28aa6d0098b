#!/usr/bin/env bash
# A57. Cy enters 7 voles, which Dee hears of, and adds 5. Ann deletes the site. Bob's edit of the site and Dee's +1 wait.
# The curator takes theirs until nothing remains. Right: 13, as the first conflict row shows. Control: Bob has heard of the 7 too.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE counts (site TEXT REFERENCES sites ON DELETE CASCADE, species TEXT, n COUNTER, PRIMARY KEY (site, species))" ann bob cy dee
save cy "INSERT INTO counts VALUES ('A', 'vole', 7)"
hears dee; triggered || hears bob
save cy "UPDATE counts SET n = n + 5"
hears ann
save ann "DELETE FROM sites WHERE code = 'A'"
clash bob "UPDATE sites SET name = 'old weir' WHERE code = 'A'"
clash dee "UPDATE counts SET n = n + 1"
answers theirs
want "the voles" "$(ask office "SELECT n FROM counts")" 13
