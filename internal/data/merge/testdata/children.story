== a parent that is kept keeps the children that went with it, and theirs
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES (1, 1), (2, 2);
  CREATE TABLE finds (sample INT REFERENCES samples ON DELETE CASCADE, n COUNTER); INSERT INTO finds VALUES (1, 12), (2, 40);
  CREATE TABLE photos (id INTEGER PRIMARY KEY, site INT REFERENCES sites ON DELETE SET NULL); INSERT INTO photos VALUES (1, 1), (2, 2)
ours: UPDATE sites SET name = 'upper weir' WHERE id = 1
theirs: DELETE FROM sites
conflicts: delete,sites,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT name, samples.id, n FROM finds JOIN samples ON samples.id = sample JOIN sites ON sites.id = site => upper weir,1,12
want: SELECT * FROM photos => 1,1 / 2,-

== a kept parent doesn't get back a child that was moved away, or that its own answer has deleted
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE samples (site INT REFERENCES sites ON DELETE CASCADE, code TEXT, n INT, PRIMARY KEY (site, code));
  INSERT INTO samples VALUES (1, 'moved', 1), (1, 'edited', 2), (1, 'plain', 3)
ours: UPDATE sites SET name = 'upper weir' WHERE id = 1; UPDATE samples SET n = 7 WHERE code = 'edited'
theirs: UPDATE samples SET site = 2 WHERE code = 'moved'; DELETE FROM sites WHERE id = 1
conflicts: delete,samples,[1,"edited"],- / delete,sites,[1],-
do: UPDATE trail_conflicts_samples SET take = '{theirs}'
do: UPDATE trail_conflicts SET take = 'base'
done:
want: SELECT * FROM samples => 1,plain,3 / 2,moved,1

== a child of two deleted parents comes back with the second of them
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE taxa (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO taxa VALUES (1, 'midge'), (2, 'newt');
  CREATE TABLE finds (id INTEGER PRIMARY KEY, site INT REFERENCES sites ON DELETE CASCADE, taxon INT REFERENCES taxa ON DELETE CASCADE);
  INSERT INTO finds VALUES (1, 1, 1), (2, 1, 2)
ours: UPDATE sites SET name = 'upper weir'; UPDATE taxa SET name = 'blackfly' WHERE id = 1
theirs: DELETE FROM sites; DELETE FROM taxa
conflicts: delete,sites,[1],- / delete,taxa,[1],-
do: UPDATE trail_conflicts_sites SET take = '{ours}'
do: UPDATE trail_conflicts_taxa SET take = '{ours}'
done:
want: SELECT * FROM finds => 1,1,1
