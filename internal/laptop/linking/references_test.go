package linking_test

import (
	"errors"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
)

const swap = "; UPDATE sites SET id = id + 10 WHERE id < 3; UPDATE sites SET id = 13 - id WHERE id > 10;"

// Each script puts the row whose n is 9 under the key 1.
var references = map[string]string{
	"a new child":           "INSERT INTO photos VALUES (7, 1, 9)",
	"a moved child":         "UPDATE photos SET site = 1, n = 9 WHERE id = 3",
	"a new child, by key":   "INSERT INTO plots VALUES (1, 9)",
	"a moved child, by key": "UPDATE plots SET site = 1, n = 9 WHERE site = 3",
}

const children = "sites JOIN (SELECT site, n FROM photos UNION ALL SELECT site, n FROM plots) ON id = site"

func newFamily(t *testing.T) *office {
	t.Parallel()
	o := newOffice(t, "survey.sqlite", tabletrail.LinkOptions{})
	o.ana.Commit(`CREATE TABLE photos (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON UPDATE CASCADE, n INTEGER);
		CREATE TABLE plots (site INTEGER REFERENCES sites ON UPDATE CASCADE, n INTEGER, PRIMARY KEY (site, n));
		INSERT INTO photos SELECT id, id, id FROM sites; INSERT INTO plots SELECT id, id FROM sites`)
	o.share()
	return o
}

func TestAReferenceToAKeyThatThenPassesClashes(t *testing.T) {
	for name, script := range references {
		for when, isTaken := range map[string]bool{"": false, ", taken before": true} {
			for _, take := range []string{"ours", "theirs"} {
				t.Run(name+when+", "+take, func(t *testing.T) {
					long.Sample(t)
					o := newFamily(t)
					save(o.path, script)
					if isTaken {
						o.importAll(o.ana, o.copyOf(o.path))
					}
					want := answer(o.ana.DB, "name, n", children)
					o.edit("PRAGMA foreign_keys = OFF" + swap)
					if _, err := o.ana.DB.Commit(o.Context(), "Work"); !errors.Is(err, tabletrail.ErrConflicts) {
						o.Fatalf("the commit gave %v, and %s", err, answer(o.ana.DB, "name, n", children))
					}
					must.Get(o.ana.DB.Resolve(o.Context(), tabletrail.ResolveOptions{Take: take}))
					o.share()
					if take == "ours" {
						o.want(o.ben, "name, n", children, want)
					} else {
						o.want(o.ben, "name", children+" WHERE n = 9", "marsh")
					}
				})
			}
		}
	}
}

func TestAReferenceWithOneMeaningDoesNotClash(t *testing.T) {
	for name, script := range references {
		for parent, script := range map[string]string{
			"weir":  "PRAGMA foreign_keys = ON;" + script + swap,
			"marsh": "PRAGMA foreign_keys = OFF" + swap + script,
		} {
			t.Run(name+" of the "+parent, func(t *testing.T) {
				long.Sample(t)
				o := newFamily(t)
				o.edit("UPDATE photos SET n = 0 WHERE id = 1;" + script)
				o.share()
				o.want(o.ben, "n, name", children+" WHERE n IN (0, 9)", "0 weir, 9 "+parent)
			})
		}
	}
}

func TestAReferenceThatIsPutBackStands(t *testing.T) {
	o := newFamily(t)
	o.edit("PRAGMA foreign_keys = ON" + swap + "UPDATE photos SET site = id; UPDATE plots SET site = n")
	o.share()
	o.want(o.ben, "name", children+" WHERE n = 1", "marsh, marsh")
}

func TestAChildDoesNotPassToTheRowThatTakesItsDeletedParentsKey(t *testing.T) {
	for take, want := range map[string]string{"ours": "weir", "theirs": "marsh"} {
		t.Run(take, func(t *testing.T) {
			o := newFamily(t)
			o.edit("PRAGMA foreign_keys = OFF; DELETE FROM sites WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2")
			o.wantClash("tangle photos [1]", take)
			o.want(o.ana, "name", children+" WHERE n = 1", want+", "+want)
		})
	}
}

func TestAKeyPassesFromADeletedParentWithoutChildren(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("PRAGMA foreign_keys = ON; DELETE FROM sites WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2")
		o.share()
		o.want(o.ben, "id, name, seen", "sites JOIN visits ON id = site", "1 marsh 7, 3 ford 9")
	})
}
