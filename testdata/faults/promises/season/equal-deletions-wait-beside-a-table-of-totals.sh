# Y94. The office keeps totals by species in a table. Two people then delete the same count, and the second waits. The control has no totals.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (visit TEXT, species TEXT, n INTEGER, PRIMARY KEY (visit, species));
  INSERT INTO counts VALUES ('V1', 'mayfly', 10), ('V1', 'midge', 30), ('V2', 'mayfly', 50)" ana ben
! triggered || save office "CREATE TABLE totals AS SELECT species, sum(n) AS n FROM counts GROUP BY species"
must on ana sync; save ana "DELETE FROM counts WHERE visit = 'V2'"
edit ben "DELETE FROM counts WHERE visit = 'V2'"
run on ben sync
want "his sync's exit code" "$code" 0
