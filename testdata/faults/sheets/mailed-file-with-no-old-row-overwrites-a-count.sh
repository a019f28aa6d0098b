#!/usr/bin/env bash
# The office mails a CSV export to Ben. Ana adds 20 mayflies at the mill on her laptop. Ben corrects both counts of the file, and adds 9 at the mill.
# Expected: a question or a conflict row, and Ana's 20 are not gone unasked. With CONTROL=1 he corrects only one count.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (site TEXT, species TEXT, method TEXT, n COUNTER, PRIMARY KEY (site, species));
  INSERT INTO finds VALUES ('weir', 'mayfly', 'kick', 12), ('ford', 'mayfly', 'kick', 3)" ana
must on office export finds finds.csv
send ana "INSERT INTO finds VALUES ('mill', 'mayfly', 'kick', 20)"
must on office sync
printf '%s\n' site,species,method,n "ford,mayfly,kick,$(pick 4 3)" weir,mayfly,kick,13 mill,mayfly,kick,9 >finds-ben.csv
try office import finds finds-ben.csv --update
want "the count at the mill" "$(ask office "SELECT n FROM finds WHERE site = 'mill'")" 20
