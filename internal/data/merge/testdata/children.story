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

== a kept parent gets back the children of a foreign key that was dropped after the cascade
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT CONSTRAINT at REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES (1, 1), (2, 2)
ours: UPDATE sites SET name = 'upper weir' WHERE id = 1
theirs: DELETE FROM sites
theirs: ALTER TABLE samples DROP CONSTRAINT at; ALTER TABLE samples RENAME site TO place; ALTER TABLE samples RENAME TO jars
conflicts: delete,sites,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT id, place FROM jars => 1,1

== a kept parent gets back the children of a foreign key that its own side dropped
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT CONSTRAINT at REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES (1, 1), (2, 2)
ours: UPDATE sites SET name = 'upper weir' WHERE id = 1; ALTER TABLE samples DROP CONSTRAINT at
theirs: DELETE FROM sites
conflicts: delete,sites,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM samples => 1,1

== a kept parent gets back children whose reference was dropped with its column
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT CONSTRAINT at REFERENCES sites ON DELETE CASCADE, n INT); INSERT INTO samples VALUES (1, 1, 7), (2, 2, 8)
ours: UPDATE sites SET name = 'upper weir' WHERE id = 1
theirs: DELETE FROM sites; ALTER TABLE samples DROP CONSTRAINT at; ALTER TABLE samples DROP COLUMN site
conflicts: delete,sites,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM samples => 1,7

== a parent that a new child brings back gets the references that a passing foreign key emptied
main: CREATE TABLE sites (id INTEGER PRIMARY KEY); INSERT INTO sites VALUES (1), (2);
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site INT REFERENCES sites);
  CREATE TABLE photos (id INTEGER PRIMARY KEY, site INT); INSERT INTO photos VALUES (1, 1), (2, 2)
ours: INSERT INTO visits VALUES (1, 1)
theirs: ALTER TABLE photos ADD CONSTRAINT at FOREIGN KEY (site) REFERENCES sites ON DELETE SET NULL; DELETE FROM sites; ALTER TABLE photos DROP CONSTRAINT at
conflicts: foreign_key,visits,[1],site
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM photos => 1,1 / 2,-

== a kept parent doesn't get back rows that were deleted by hand once the foreign key had gone
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford'), (3, 'mill');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT CONSTRAINT at REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES (1, 1), (2, 2), (3, 3)
ours: UPDATE sites SET name = 'upper weir' WHERE id = 1; DELETE FROM sites WHERE id = 3
theirs: ALTER TABLE samples DROP CONSTRAINT at; DELETE FROM samples WHERE id = 1; DELETE FROM sites WHERE id = 1
conflicts: delete,sites,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM samples => 2,2

== a dropped table that is kept keeps the children of a foreign key that only the dropping side had
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT); INSERT INTO samples VALUES (1, 1)
ours: UPDATE sites SET name = 'upper weir'
theirs: ALTER TABLE samples ADD CONSTRAINT at FOREIGN KEY (site) REFERENCES sites ON DELETE CASCADE; DELETE FROM sites;
  ALTER TABLE samples DROP CONSTRAINT at; DROP TABLE sites
conflicts: schema,samples,-,- / schema,sites,-,-
do: UPDATE trail_conflicts SET take = '{ours}' WHERE table_name = 'sites'
done:
want: SELECT name, samples.id FROM samples JOIN sites ON sites.id = site => upper weir,1

== one answer keeps a dropped table, and all the tables that its rows' cascades reached
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE a (id INTEGER PRIMARY KEY REFERENCES sites ON DELETE CASCADE); INSERT INTO a VALUES (1);
  CREATE TABLE b (id INTEGER PRIMARY KEY REFERENCES sites ON DELETE CASCADE); INSERT INTO b VALUES (1);
  CREATE TABLE c (id INTEGER PRIMARY KEY, site INT REFERENCES sites ON DELETE SET NULL); INSERT INTO c VALUES (1, 1);
  CREATE TABLE d (id INTEGER PRIMARY KEY REFERENCES a ON DELETE CASCADE); INSERT INTO d VALUES (1);
  CREATE TABLE e (id INTEGER PRIMARY KEY REFERENCES d ON DELETE CASCADE); INSERT INTO e VALUES (1)
ours: UPDATE sites SET name = 'upper weir'
theirs: DELETE FROM sites; DROP TABLE sites
conflicts: schema,a,-,- / schema,b,-,- / schema,c,-,- / schema,d,-,- / schema,e,-,- / schema,sites,-,-
do: UPDATE trail_conflicts SET take = '{ours}' WHERE table_name = 'sites'
done:
want: SELECT * FROM a, b, c, d, e => 1,1,1,1,1,1

== a dropped table clashes alone if no cascade reached another
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT); INSERT INTO samples VALUES (1, 1)
ours: UPDATE sites SET name = 'upper weir'
theirs: DELETE FROM samples; DROP TABLE sites
conflicts: schema,sites,-,-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT count(*) FROM samples => 0

== the children of a passing foreign key come back under the key that their parent has by now
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT); INSERT INTO samples VALUES (1, 1)
ours: UPDATE sites SET name = 'upper weir'
theirs: ALTER TABLE samples ADD CONSTRAINT at FOREIGN KEY (site) REFERENCES sites ON DELETE CASCADE; DELETE FROM sites; ALTER TABLE samples DROP CONSTRAINT at
conflicts: delete,sites,[1],-
do: UPDATE trail_conflicts SET value = json_object('id', 3, 'name', 'weir')
done:
want: SELECT * FROM samples => 1,3

== a parent that both sides ended gets back the children that either took along
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT); INSERT INTO samples VALUES (7, 1)
ours: REPLACE INTO sites VALUES (1, 'ford')
theirs: ALTER TABLE samples ADD CONSTRAINT at FOREIGN KEY (site) REFERENCES sites ON DELETE CASCADE;
  REPLACE INTO sites VALUES (1, 'mill'); ALTER TABLE samples DROP CONSTRAINT at
conflicts: tangle,sites,[1],-
do: UPDATE trail_conflicts SET take = 'base'
done:
want: SELECT name, samples.id FROM samples JOIN sites ON sites.id = site => weir,7

== a child that got its parent in the commit that deleted both by hand is asked about, and no other that went by hand
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT REFERENCES sites, n INT); INSERT INTO samples VALUES (1, 1, 10), (2, 1, 20), (3, 2, 30), (4, 1, 40)
ours: UPDATE sites SET name = 'upper ford' WHERE id = 2
theirs: UPDATE samples SET site = 2 WHERE id = 1; UPDATE samples SET n = 21 WHERE id = 2; DELETE FROM samples WHERE site = 2 OR id = 2;
  DELETE FROM sites WHERE id = 2
conflicts of theirs: delete,sites,[2],-
do: UPDATE trail_conflicts_sites SET take = 'ours'
want: SELECT kind, table_name, row_key FROM trail_conflicts => delete,samples,[1]
do: UPDATE trail_conflicts_samples SET take = 'ours'
done:
want: SELECT id, n FROM samples => 1,10 / 3,30 / 4,40
