package linking_test

import (
	"encoding/binary"
	"os"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

func TestTheJournalModeStays(t *testing.T) {
	inBoth(t, func(o *office) {
		for _, mode := range []string{"wal", "delete"} {
			o.edit("PRAGMA journal_mode = " + mode)
			o.ana.Commit("UPDATE sites SET basin = '" + mode + "'")
			o.wantInFile("SELECT journal_mode, basin FROM pragma_journal_mode, sites WHERE id = 1", mode+" "+mode)
		}
	})
}

func TestARefreshEndsWithASecondWrite(t *testing.T) {
	inBoth(t, func(o *office) {
		writes := func() uint32 { return binary.BigEndian.Uint32(must.Get(os.ReadFile(o.path))[24:]) }
		before := writes()
		o.ana.Commit("DELETE FROM notes")
		o.ana.Sync()
		if got := writes() - before; got != 2 {
			o.Fatalf("the file was written %d times", got)
		}
	})
}

func TestARefreshWritesWhatChanged(t *testing.T) {
	inBoth(t, func(o *office) {
		o.ana.Commit("INSERT INTO sites (id, name, basin) SELECT value, 'site ' || value, 'Gila' FROM generate_series(10, 20000)")
		wantPages := func(script string, most int) {
			const pageSize = 4096
			before := must.Get(os.ReadFile(o.path))
			o.ana.Commit(script)
			after, changed := must.Get(os.ReadFile(o.path)), 0
			for at := 0; at < len(after); at += pageSize {
				if at >= len(before) || string(before[at:at+pageSize]) != string(after[at:at+pageSize]) {
					changed++
				}
			}
			if changed > most {
				o.Fatalf("%s changed %d pages of %d", script, changed, len(after)/pageSize)
			}
		}
		wantPages("UPDATE sites SET basin = 'Salt' WHERE id % 5000 = 0", 12)
		wantPages("ALTER TABLE sites ADD COLUMN crew TEXT DEFAULT 'A'", 30)
		o.wantInFile("SELECT basin, crew FROM sites WHERE id = 5000", "Salt A")
	})
}

func TestAFeatureIDFollowsItsRow(t *testing.T) {
	o := newOffice(t, "survey.gpkg", tabletrail.LinkOptions{})
	o.edit("ALTER TABLE sites ADD COLUMN colour TEXT; UPDATE sites SET colour = 'of the ' || name")
	const ids = "SELECT fid, id, name, colour FROM sites ORDER BY fid"
	const swap = "UPDATE sites SET id = id + 10 WHERE id < 3; UPDATE sites SET id = 13 - id WHERE id > 10;"
	o.ana.Commit(swap + "DELETE FROM sites WHERE id = 3; INSERT INTO sites (id, name) VALUES (3, 'dam')")
	o.wantInFile(ids, "1 2 weir of the weir, 2 1 marsh of the marsh, 4 3 dam ")
	o.wantTold("is not shared: colour")
	o.ana.Commit(swap + "DELETE FROM sites WHERE id = 3; INSERT INTO sites (id, name) VALUES (3, 'pool'); ALTER TABLE sites DROP COLUMN basin")
	o.wantInFile(ids, "1 1 weir of the weir, 2 2 marsh of the marsh, 5 3 pool ")
	o.wantFresh()
}

func TestALockedFileCatchesUpLater(t *testing.T) {
	for name, hold := range map[string]string{
		"a reader": "BEGIN; SELECT * FROM sites",
		"a writer": "BEGIN EXCLUSIVE; DELETE FROM notes",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newOffice(t, "survey.gpkg", tabletrail.LinkOptions{})
			o.edit("INSERT INTO sites (id, name) VALUES (4, 'pool')")
			o.ben.Exec("UPDATE sites SET basin = 'Verde' WHERE id = 1")
			o.ben.Sync()
			other := must.Get(sqlite3.Open(o.path))
			must.Do(other.Exec(hold))
			o.ana.Sync()
			o.wantTold("locked")
			must.Do(other.Exec("UPDATE sites SET name = 'deep pool' WHERE id = 4; COMMIT"))
			must.Do(other.Close())
			o.share()
			o.want(o.ben, "name, basin", "sites", "deep pool, ford Salt, marsh Gila, weir Verde")
		})
	}
}

func TestAMissingOrBrokenFileFailsNoSync(t *testing.T) {
	long.Only(t)
	inBoth(t, func(o *office) {
		o.edit("UPDATE sites SET basin = 'Verde' WHERE id = 1")
		whole := must.Get(os.ReadFile(o.path))
		other := newOffice(o.T, "other.gpkg", tabletrail.LinkOptions{})
		for _, broken := range [][]byte{nil, {}, []byte("not a database, as anyone can see"), whole[:len(whole)/2], must.Get(os.ReadFile(other.path))} {
			must.Do(os.RemoveAll(o.path))
			if broken != nil {
				must.Do(os.WriteFile(o.path, broken, 0o600))
			}
			o.ana.Exec("INSERT INTO notes VALUES ('more', 0)")
			o.ana.Sync()
			o.wantTold("not refreshed")
			if left, _ := os.ReadFile(o.path); string(left) != string(broken) {
				o.Fatal("the broken file was changed")
			}
		}
		must.Do(os.WriteFile(o.path, whole, 0o600))
		must.Get(o.ana.DB.Clean(o.Context()))
		o.share()
		o.want(o.ben, "basin", "sites", "Gila, Salt, Verde")
	})
}

func TestLinkOverwritesNothing(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("UPDATE sites SET basin = 'Verde' WHERE id = 1")
		if left := must.Get(o.ana.DB.Unlink(o.Context(), o.path)); left.Edits.Changed != 1 {
			o.Fatalf("%+v", left)
		}
		o.ana.Commit("DELETE FROM notes")
		o.wantInFile("SELECT count(*) FROM notes", "3")
		must.Get(o.ana.DB.Link(o.Context(), o.path, tabletrail.LinkOptions{}))
		o.share()
		o.want(o.ben, "basin", "sites", "Gila, Salt, Verde")

		_, err := o.ana.DB.Link(o.Context(), o.path, tabletrail.LinkOptions{Without: []string{"notes"}})
		apitest.WantError(o.T, err, "other rows")
		o.edit("DROP TABLE trail_link")
		_, err = o.ana.DB.Link(o.Context(), o.path, tabletrail.LinkOptions{})
		apitest.WantError(o.T, err, "not a linked file")
		_, err = o.ana.DB.Link(o.Context(), o.path+".csv", tabletrail.LinkOptions{})
		apitest.WantError(o.T, err, "only a .gpkg or a .sqlite")
	})
}

func TestTheFileFollowsEveryCommand(t *testing.T) {
	inBoth(t, func(o *office) {
		ctx, db := o.Context(), o.ana.DB
		const basin = "SELECT basin FROM sites WHERE id = 1"
		must.Do(db.Switch(ctx, "trial", true))
		o.ana.Commit("UPDATE sites SET basin = 'Verde' WHERE id = 1")
		must.Do(db.Switch(ctx, "main", false))
		o.wantInFile(basin, "Gila")
		must.Get(db.Merge(ctx, "", "trial"))
		o.wantInFile(basin, "Verde")
		must.Get(db.Revert(ctx, "HEAD", 0))
		o.wantInFile(basin, "Gila")
		o.ana.Undo(1)
		o.wantInFile(basin, "Verde")
		must.Get(db.CommitVersion(ctx, "Back", must.Get(db.Status(ctx)).Version))
		o.wantInFile(basin, "Gila")
		o.ben.Exec("UPDATE sites SET basin = 'Agua' WHERE id = 1")
		o.ben.Sync()
		must.Get(db.Pull(ctx, "origin", ""))
		o.wantInFile(basin, "Agua")
	})
}

func TestTheFileFollowsTheSchema(t *testing.T) {
	long.Only(t)
	inBoth(t, func(o *office) {
		o.edit("CREATE INDEX mine ON visits (seen)")
		for _, change := range []string{
			"ALTER TABLE visits ADD COLUMN crew TEXT DEFAULT 'A'",
			"ALTER TABLE visits ADD COLUMN boat TEXT; ALTER TABLE notes ADD COLUMN day DATE DEFAULT '2026-01-01'; UPDATE notes SET day = NULL WHERE n > 1",
			"ALTER TABLE visits ADD COLUMN code UUID DEFAULT (uuid())",
			"ALTER TABLE sites RENAME COLUMN id TO number",
			"ALTER TABLE sites RENAME TO stations",
			"CREATE TABLE sites (code UUID PRIMARY KEY DEFAULT (uuid()), lon REAL, lat REAL, tag TEXT UNIQUE); INSERT INTO sites (lon, lat) VALUES (1, 2)",
			"CREATE VIEW wet AS SELECT site FROM visits WHERE day REGEXP '-0[12]$' AND depth > 3",
			"DROP VIEW deep; DROP TABLE notes",
			"CREATE INDEX crews ON visits (crew)",
			"ALTER TABLE stations DROP COLUMN latitude",
		} {
			o.ben.Exec(change)
			o.ben.Sync()
			o.edit("UPDATE visits SET depth = depth + 0.5 WHERE site = 2")
			o.share()
		}
		o.want(o.ben, "depth, crew", "visits WHERE site = 2", "5.5 A")
		o.wantInFile("SELECT name FROM sqlite_schema WHERE name IN ('mine', 'notes', 'deep') OR name GLOB 'trail_old*'", "mine")
		o.wantInFile("PRAGMA foreign_key_check", "")
	})
}

func TestColumnsOfTheFilesOwnAreKept(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit(`ALTER TABLE notes ADD COLUMN mood TEXT; ALTER TABLE notes RENAME COLUMN n TO amount; ALTER TABLE notes RENAME TO remarks;
			UPDATE remarks SET mood = 'glad', amount = 2 WHERE note = 'wet'`)
		o.ana.Commit("UPDATE notes SET n = 5 WHERE note = 'dry'")
		o.want(o.ana, "n", "notes", "2, 5, 5")
		o.wantInFile("SELECT amount, mood FROM remarks ORDER BY 1", "2 glad, 5 , 5 ")
		o.ana.Commit("ALTER TABLE notes ADD COLUMN mood TEXT")
		o.edit("UPDATE notes SET mood = mood_")
		o.ana.Commit("")
		o.want(o.ana, "mood", "notes WHERE n = 2", "glad")
		o.ana.Commit("DROP TABLE notes")
		o.wantInFile("SELECT mood_ FROM "+ask(o.path, "SELECT name FROM sqlite_schema WHERE name GLOB 'notes_*'")+" WHERE mood_ NOT NULL", "glad")
	})
}

// A copy of a file and its journal, made in the middle of a transaction, is what a kill leaves.
func TestAHalfWrittenFileIsRolledBack(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("UPDATE sites SET basin = 'Verde' WHERE id = 1")
		twin := o.copyOf(o.path)
		writer := must.Get(sqlite3.Open(twin))
		defer writer.Close()
		must.Do(writer.Exec("PRAGMA cache_size = 1; BEGIN; DELETE FROM sites; DELETE FROM trail_edits; UPDATE notes SET note = hex(zeroblob(100000))"))
		for _, suffix := range []string{"", "-journal"} {
			must.Do(os.WriteFile(o.path+suffix, must.Get(os.ReadFile(twin+suffix)), 0o600))
		}
		o.share()
		o.want(o.ben, "basin", "sites", "Gila, Salt, Verde")
	})
}

func TestNamedPointsFollowARenamedColumn(t *testing.T) {
	t.Parallel()
	o := newOffice(t, "survey.gpkg", tabletrail.LinkOptions{Points: []tabletrail.Point{{Table: "sites", Longitude: "longitude", Latitude: "latitude"}}})
	o.ana.Commit("ALTER TABLE sites RENAME latitude TO upward")
	o.wantInFile("SELECT upward, geom NOTNULL FROM sites WHERE id = 1", "33.25 1")
}
