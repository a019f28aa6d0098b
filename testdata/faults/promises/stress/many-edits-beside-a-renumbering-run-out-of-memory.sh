# Z30. Ten species are renumbered by mistake, and a million counts follow them. All of those are corrected before anybody notices.
# The revert holds each in memory, and so dies on a laptop of 4 GB.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE species (id INTEGER PRIMARY KEY);
  CREATE TABLE counts (sample INTEGER, species INTEGER REFERENCES species ON UPDATE CASCADE, n INTEGER, note TEXT, PRIMARY KEY (sample, species));
  $(series 1 10) INSERT INTO species SELECT i FROM s; $(series 1 1000000) INSERT INTO counts SELECT i / 10, i % 10 + 1, i % 50, NULL FROM s"
save office "$(pick 'UPDATE species SET id = id + 1000' 'UPDATE counts SET n = n + 1000')"
save office "UPDATE counts SET note = 'recounted'"
run metered 200 office revert HEAD~1
((code != 124)) || broke "the time ran out before the memory did"
((code == 0)) || wrong "the revert exited $code"
want "the counts" "$(ask office "SELECT count(*), max(species), max(n), count(note) FROM counts")" 1000000,10,49,1000000
