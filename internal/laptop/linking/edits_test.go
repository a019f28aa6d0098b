package linking_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
)

func TestEditsGoBothWays(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit(`UPDATE visits SET depth = 3 WHERE site = 1; DELETE FROM visits WHERE site = 2; INSERT INTO sites (name) VALUES ('spring');
			INSERT INTO visits (site, day) SELECT id, '2026-04-01' FROM sites WHERE name = 'spring'`)
		o.ben.Exec("UPDATE visits SET seen = seen + 1 WHERE site = 1; UPDATE sites SET longitude = -109 WHERE id = 1; INSERT INTO sites (id) VALUES (4)")
		o.share()
		o.want(o.ben, "name, day, depth, at, seen", "sites JOIN visits ON id = site",
			"ford 2026-03-03 2.0 9, spring 2026-04-01, weir 2026-03-01 3.0 2026-03-01 09:00:00.123456 6")
	})
}

func TestSyncCommitsEditsWithoutAMessage(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("UPDATE sites SET basin = 'Verde' WHERE id = 1")
		o.ana.Exec("UPDATE sites SET basin = 'unsure' WHERE id = 2")
		must.Get(o.ana.DB.Sync(o.Context(), tabletrail.SyncOptions{KeepEdits: true}))
		o.wantTold("it has edits")
		must.Do(o.ana.DB.Restore(o.Context(), "HEAD", "sites"))
		must.Get(o.ana.DB.Sync(o.Context(), tabletrail.SyncOptions{}))
		o.ben.Sync()
		o.want(o.ben, "basin", "sites", "Gila, Salt, Verde")
		o.wantFresh()
	})
}

func TestEditsThatChangeNothingMakeNoCommit(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("UPDATE visits SET depth = depth, at = replace(at, 'T', ' ')")
		if _, err := o.ana.DB.Commit(o.Context(), "Work"); !errors.Is(err, tabletrail.ErrNothingToCommit) {
			o.Fatal(err)
		}
		o.wantFresh()
	})
}

func TestACorrectedKeyTakesChildrenAlong(t *testing.T) {
	for _, enforced := range []string{"ON", "OFF"} {
		t.Run(enforced, func(t *testing.T) {
			long.Sample(t)
			inBoth(t, func(o *office) {
				o.ben.Exec("INSERT INTO visits (site, day) VALUES (1, '2026-05-01')")
				o.ben.Sync()
				o.edit("PRAGMA foreign_keys = " + enforced + "; UPDATE sites SET id = id + 10 WHERE id < 3; UPDATE sites SET id = 13 - id WHERE id > 10")
				o.share()
				o.want(o.ben, "id, name, day", "sites JOIN visits ON id = site", "1 marsh 2026-03-02, 2 weir 2026-03-01, 2 weir 2026-05-01, 3 ford 2026-03-03")
			})
		})
	}
}

func TestReplaceRemovesRivals(t *testing.T) {
	for _, recursive := range []string{"ON", "OFF"} {
		t.Run(recursive, func(t *testing.T) {
			long.Sample(t)
			inBoth(t, func(o *office) {
				o.ana.Commit("DELETE FROM visits; INSERT INTO sites (id, name) VALUES (4, 'pool'), (5, 'dam')")
				o.edit("PRAGMA recursive_triggers = " + recursive + `; REPLACE INTO sites (id, name) VALUES (7, 'weir');
					UPDATE OR REPLACE sites SET name = 'ford' WHERE id = 2; INSERT OR IGNORE INTO sites (id, name) VALUES (4, 'dam')`)
				o.share()
				o.want(o.ben, "id, name", "sites", "2 ford, 4 pool, 5 dam, 7 weir")
			})
		})
	}
}

func TestARowThatIsCutAndPastedIsThatRow(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit(`PRAGMA foreign_keys = OFF; UPDATE sites SET name = 'old ford' WHERE id = 3;
			DELETE FROM sites WHERE id = 3; INSERT INTO sites (id, name, basin) VALUES (3, 'old ford', 'Salt')`)
		o.ben.Exec("UPDATE sites SET basin = 'Verde' WHERE id = 3; INSERT INTO visits (site, day) VALUES (3, '2026-05-01')")
		o.share()
		o.want(o.ben, "name, basin, day", "sites JOIN visits ON id = site AND id = 3", "old ford Verde 2026-03-03, old ford Verde 2026-05-01")
	})
}

func TestAnotherRowUnderTheSameKeyIsNew(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("PRAGMA foreign_keys = OFF; REPLACE INTO sites (id, name, basin) VALUES (3, 'dam', 'Salt')")
		o.ana.Exec("UPDATE sites SET basin = 'of the ford' WHERE id = 3")
		o.wantClash("tangle sites [3]", "theirs")
		o.want(o.ana, "name, basin", "sites WHERE id = 3", "dam Salt")
	})
}

func TestRowsWithoutAKey(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit(`DELETE FROM notes WHERE rowid = 1; INSERT INTO notes (note, n, trail_row) SELECT 'copy', 2, trail_row FROM notes WHERE note = 'wet';
			INSERT INTO notes (note) VALUES ('new'), ('new'); UPDATE notes SET note = 'damp' WHERE note = 'wet'; VACUUM`)
		o.ben.Exec("UPDATE notes SET n = 3 WHERE note = 'wet'")
		o.share()
		o.want(o.ben, "note, n", "notes", "copy 2, damp 3, dry 1, new, new")
	})
}

func TestAMovedPointMovesItsColumns(t *testing.T) {
	o := newOffice(t, "survey.gpkg", tabletrail.LinkOptions{})
	o.edit(`UPDATE sites SET geom = (SELECT geom FROM sites WHERE id = 1) WHERE id = 3; UPDATE sites SET latitude = 30 WHERE id = 1;
		INSERT INTO sites (id, geom) SELECT 4, geom FROM sites WHERE id = 2`)
	o.share()
	o.want(o.ben, "id, longitude, latitude", "sites", "1 -110.5 30.0, 2 -111.0 34.0, 3 -110.5 33.25, 4 -111.0 34.0")
	o.edit("UPDATE sites SET geom = (SELECT geom FROM sites WHERE id = 1), latitude = 10 WHERE id = 2")
	o.ana.Sync()
	o.wantTold("both are new")
}

func TestACountIsSetAndNeverAddedTo(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("UPDATE visits SET seen = 6 WHERE site = 1")
		o.ana.Exec("UPDATE visits SET seen = seen + 3 WHERE site = 1")
		o.wantClash(`cell visits [1,"2026-03-01"] seen`, "ours")
		o.wantInFile("SELECT seen FROM visits WHERE site = 1", "8")
	})
}

func TestABrokenConstraintIsAConflictRow(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit(`PRAGMA foreign_keys = OFF; UPDATE visits SET depth = -1 WHERE site = 1; INSERT INTO visits (site, day) VALUES (9, '2026-04-01');
			UPDATE sites SET basin = 'Verde' WHERE id = 3`)
		o.wantClash(`check visits [1,"2026-03-01"] depth, foreign_key visits [9,"2026-04-01"] site`, "ours")
		o.share()
		o.want(o.ben, "basin, depth", "sites JOIN visits ON id = site", "Gila 0.5, Gila 1.5, Verde 2.0")
	})
}

func TestARowThatCannotBeReadWaitsAlone(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit(`INSERT INTO visits (site, day, depth) VALUES (1, 20544, 4); UPDATE visits SET depth = 'deep' WHERE site = 2;
			UPDATE sites SET basin = 'Verde' WHERE id = 3`)
		o.ben.Exec("UPDATE visits SET depth = 8 WHERE site = 3")
		o.ben.Sync()
		o.ana.Sync()
		o.wantTold("20544 does not fit DATE")
		o.want(o.ana, "basin, depth", "sites JOIN visits ON id = site", "Gila 0.5, Gila 1.5, Verde 8.0")
		o.wantInFile("SELECT depth FROM visits ORDER BY site, depth", "1.5, 4.0, deep, 8.0")

		o.ben.Exec("UPDATE visits SET seen = 1 WHERE site = 2")
		o.ben.Sync()
		o.ana.Sync()
		o.wantTold("not refreshed")
		o.edit("UPDATE visits SET day = '2026-04-01' WHERE day = 20544; UPDATE visits SET depth = 6 WHERE site = 2")
		o.share()
		o.want(o.ben, "day, depth, seen", "visits", "2026-03-01 1.5 5, 2026-03-02 6.0 1, 2026-03-03 8.0 9, 2026-04-01 4.0")
	})
}

func TestEditsCanBeDiscarded(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit(`INSERT INTO visits (site, day) VALUES (1, 20544); UPDATE visits SET depth = 'deep' WHERE site = 2; DELETE FROM sites WHERE id = 3;` +
			rewrite("notes", "SELECT note FROM notes"))
		must.Get(o.ana.DB.Link(o.Context(), o.path, tabletrail.LinkOptions{Discard: true}))
		o.wantFresh()
		o.wantInFile("SELECT count(*) FROM sites", "3")
	})
}

func TestAClashHoldsUpNoOtherWorkAndSurvivesAnAbort(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("UPDATE sites SET basin = 'Verde'")
		o.ana.Exec("UPDATE sites SET basin = 'Agua' WHERE id = 1")
		if _, err := o.ana.DB.Sync(o.Context(), tabletrail.SyncOptions{Message: "Work"}); !errors.Is(err, tabletrail.ErrLinkClash) {
			o.Fatal(err)
		}
		o.ben.Sync()
		o.want(o.ben, "basin", "sites", "Agua, Gila, Salt")
		must.Do(o.ana.DB.AbortMerge(o.Context()))
		o.want(o.ana, "basin", "sites", "Agua, Gila, Salt")
		o.wantClash("cell sites [1] basin", "theirs")
		o.want(o.ana, "basin", "sites", "Verde, Verde, Verde")
		o.wantFresh()
	})
}

func TestEditsStayOnTheirBranch(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("UPDATE sites SET basin = 'Verde' WHERE id = 1")
		must.Do(o.ana.DB.Switch(o.Context(), "trial", true))
		o.ana.Commit("")
		o.edit("UPDATE sites SET basin = 'Verde' WHERE id = 2")
		must.Do(o.ana.DB.Switch(o.Context(), "main", false))
		o.ana.Sync()
		o.wantTold("they were made on the branch trial")
		o.want(o.ana, "basin", "sites", "Gila, Gila, Salt")
		must.Do(o.ana.DB.Switch(o.Context(), "trial", false))
		o.ana.Commit("")
		o.want(o.ana, "basin", "sites", "Salt, Verde, Verde")
	})
}

func TestAWatchLeavesClashingEditsInTheFile(t *testing.T) {
	o := newOffice(t, "survey.sqlite", tabletrail.LinkOptions{})
	o.ana.Commit("UPDATE sites SET basin = 'Agua' WHERE id = 1")
	o.edit("UPDATE sites SET basin = 'Verde'")
	ctx, stop := context.WithCancel(t.Context())
	must.Do(tabletrail.Watch(ctx, o.ana.DB.Dir(), tabletrail.WatchOptions{Sync: func(ctx context.Context, db *tabletrail.DB, options tabletrail.SyncOptions) error {
		defer stop()
		db.Linked = o.ana.DB.Linked
		must.Get(db.Sync(ctx, options))
		return nil
	}}))
	o.wantTold("they clash")
	o.want(o.ana, "basin", "sites", "Agua, Gila, Salt")
	o.wantClash("cell sites [1] basin", "theirs")
}

func TestChildrenWaitWithTheTableOfTheirParents(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit(`PRAGMA foreign_keys = ON; DELETE FROM notes WHERE n = 1;
			UPDATE sites SET id = 9 WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2; UPDATE sites SET id = 2, latitude = 'x' WHERE id = 9`)
		o.ana.Sync()
		o.wantTold("visits: its edits refer to sites")
		o.want(o.ana, "note", "notes", "wet")
		o.want(o.ana, "id, name, depth", "sites JOIN visits ON id = site", "1 weir 1.5, 2 marsh 0.5, 3 ford 2.0")
		o.edit("UPDATE sites SET latitude = 33.25 WHERE id = 2")
		o.share()
		o.want(o.ben, "id, name, depth", "sites JOIN visits ON id = site", "1 marsh 0.5, 2 weir 1.5, 3 ford 2.0")
	})
}

func TestAPassedDeadlineLeavesNoFileBehindInSilence(t *testing.T) {
	inBoth(t, func(o *office) {
		old := o.copyOf(o.path)
		o.ana.Commit("DELETE FROM notes")
		must.Do(os.Rename(old, o.path))
		o.told = nil
		ctx, cancel := context.WithTimeout(o.Context(), 0)
		defer cancel()
		_, _ = o.ana.DB.Commit(ctx, "Late")                               // which has nothing to commit
		if !strings.Contains(strings.Join(o.told, ""), "not refreshed") { // as on a machine that stalls
			o.wantInFile("SELECT count(*) FROM notes", "0")
		}
	})
}
