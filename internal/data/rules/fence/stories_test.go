package fence_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

const (
	approve3 = "UPDATE visits SET approved = true WHERE id = 3;"
	zeroAll  = "UPDATE counts SET n = 0"
	rebuild  = `CREATE TABLE fresh (colour TEXT, id %s PRIMARY KEY, visit INTEGER, bird TEXT, FOREIGN KEY (visit, bird) REFERENCES counts);
		INSERT INTO fresh SELECT colour, id, visit, bird FROM rings; DROP TABLE rings; ALTER TABLE fresh RENAME TO rings`
)

func TestOnlyWhatIsGuardedWaits(t *testing.T) {
	for name, story := range map[string]struct {
		// meanwhile is what Ines syncs first, and Ana doesn't hear of.
		meanwhile, ana string
		held           int
	}{
		"free rows":                   {"", "UPDATE counts SET n = 0 WHERE visit > 1; DELETE FROM visits WHERE id = 3; UPDATE sites SET name = 'x'", 0},
		"a new visit":                 {"", "INSERT INTO visits (id, site) VALUES (4, 'weir'); INSERT INTO counts VALUES (4, 'coot', 1)", 0},
		"a free visit's key":          {"", "UPDATE visits SET id = 7 WHERE id = 2", 0},
		"zeroed counts":               {"", zeroAll, 2},
		"an addition":                 {"", "UPDATE counts SET n = n + 1 WHERE bird = 'coot'", 1},
		"additions that cancel":       {"", "UPDATE counts SET n = n + 1; UPDATE counts SET n = n - 1", 0},
		"a grandchild":                {"", "UPDATE rings SET colour = 'x'", 1},
		"new descendants":             {"", "INSERT INTO counts VALUES (1, 'teal', 1), (2, 'teal', 1); INSERT INTO rings VALUES (3, 1, 'teal', '')", 2},
		"a deleted visit":             {"", "DELETE FROM visits WHERE id = 1", 4},
		"an approval":                 {"", "UPDATE visits SET approved = true WHERE id = 2; UPDATE visits SET note = 'x' WHERE id = 3", 1},
		"a new approved visit":        {"", "INSERT INTO visits VALUES (4, 'weir', true, ''); INSERT INTO counts VALUES (4, 'coot', 1)", 2},
		"unapproved and then edited":  {"", "UPDATE visits SET approved = false; " + zeroAll, 3},
		"a frozen visit's key":        {"", "UPDATE visits SET id = 7 WHERE id = 1", 7},
		"a child moved in":            {"", "UPDATE rings SET visit = 1 WHERE id = 2", 1},
		"a child moved out":           {"", "UPDATE rings SET visit = 2, bird = 'coot' WHERE id = 1", 1},
		"a key moved out":             {"", "UPDATE counts SET visit = 2, bird = 'teal' WHERE visit = 1 AND bird = 'coot'", 2},
		"entered again":               {"", "DELETE FROM rings WHERE id = 1; INSERT INTO rings VALUES (1, 1, 'swan', 'green')", 1},
		"a key from above":            {"", "UPDATE sites SET code = 'dam' WHERE code = 'weir'", 4},
		"a deletion from above":       {"", "DELETE FROM sites WHERE code = 'weir'", 8},
		"approved meanwhile":          {approve3, zeroAll, 3},
		"a new child of that":         {approve3, "INSERT INTO counts VALUES (3, 'teal', 1), (2, 'teal', 1)", 1},
		"unapproved meanwhile":        {"UPDATE visits SET approved = false", zeroAll, 0},
		"the curator's own change":    {"UPDATE rings SET colour = 'x'", "UPDATE rings SET colour = 'x'", 0},
		"the curator's own approval":  {approve3, approve3, 0},
		"renumbered meanwhile":        {approve3 + "UPDATE visits SET id = 8 WHERE id = 3; UPDATE visits SET id = 3 WHERE id = 2", zeroAll, 3},
		"a new child that follows":    {"UPDATE visits SET id = 8 WHERE id = 1", "INSERT INTO counts VALUES (1, 'teal', 1), (2, 'teal', 1)", 1},
		"moved under it meanwhile":    {"UPDATE rings SET visit = 1 WHERE id = 2", "UPDATE rings SET colour = 'x' WHERE id = 2", 1},
		"an unseen row would follow":  {"INSERT INTO visits VALUES (4, 'ford', true, '')", "UPDATE sites SET code = 'dam' WHERE code = 'ford'; UPDATE sites SET name = 'x'", 3},
		"unseen rows would follow":    {"INSERT INTO counts VALUES (1, 'teal', 1); INSERT INTO rings VALUES (3, 1, 'teal', '')", "UPDATE visits SET id = 7 WHERE id = 1; UPDATE rings SET colour = 'x' WHERE id = 2", 7},
		"a column added meanwhile":    {"ALTER TABLE counts ADD COLUMN sex TEXT DEFAULT 'f'", zeroAll, 2},
		"a column dropped meanwhile":  {"ALTER TABLE visits DROP COLUMN note", zeroAll, 2},
		"a table rebuilt meanwhile":   {fmt.Sprintf(rebuild, "INTEGER"), "UPDATE rings SET colour = 'x'", 1},
		"a key retyped meanwhile":     {fmt.Sprintf(rebuild, "TEXT"), "UPDATE rings SET colour = 'x'", 1},
		"her own new column":          {"", "ALTER TABLE rings ADD COLUMN leg TEXT; UPDATE rings SET colour = 'x'", 3},
		"she drops the approval":      {"", "DELETE FROM trail_rules WHERE name <> 'curators'; ALTER TABLE visits DROP COLUMN approved; " + zeroAll, 5},
		"she drops a table":           {"", "DROP TABLE rings", 3},
		"she drops a parent":          {"", "DROP TABLE rings; DROP TABLE counts", 8},
		"she lifts the rules herself": {"", "DELETE FROM trail_rules WHERE name = 'frozen'; " + zeroAll, 3},
	} {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			t.Parallel()
			s := newSurvey(t)
			wantHeld(s.ines, story.meanwhile, 0)
			before := s.guarded()
			report := wantHeld(s.ana, story.ana+";"+apitest.Note("lands"), story.held)
			s.wantGuarded(before)
			s.ines.WantAnswer("SELECT count(*) FROM notes", "1")
			if story.held > 0 {
				s.answer(report.ReviewBranch, "ours")
				s.wantGuarded(before)
			}
		})
	}
}

func TestACuratorTakesOrTurnsDownEachRulesRows(t *testing.T) {
	s := newSurvey(t)
	wantHeld(s.ben, "UPDATE visits SET note = 'Ben' WHERE id = 3", 0)
	branch := wantHeld(s.ana, "UPDATE visits SET note = 'Ana'; UPDATE visits SET approved = true WHERE id = 2", 3).ReviewBranch
	must.Get(s.ines.DB.Review(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}))
	s.ines.Exec("UPDATE trail_conflicts SET take = iif(theirs = 'changes 1 frozen row of visits', 'ours', 'theirs')")
	wantHeld(s.ines, "", 0)
	s.ines.WantAnswer("SELECT group_concat(approved || note, ' ') FROM visits", "1 1Ana 0Ana")
}

func TestHeldRowsStillWaitOnceTheyAreFree(t *testing.T) {
	for name, free := range map[string]string{
		"the rule is lifted":      "DELETE FROM trail_rules WHERE name <> 'curators' AND name <> 'hold'",
		"one visit is unapproved": "UPDATE visits SET approved = false WHERE id = 3",
	} {
		t.Run(name, func(t *testing.T) {
			s := newSurvey(t)
			send(s.ines, approve3)
			branch := wantHeld(s.ana, zeroAll, 3).ReviewBranch
			send(s.ines, free)
			send(s.ana, apitest.Note("later"))
			must.Get(s.ines.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
			s.answer(branch, "ours")
			s.ines.WantAnswer("SELECT group_concat(n) FROM counts", "5,2,0,9")
			wantHeld(s.ben, "UPDATE counts SET n = 1 WHERE visit = 3", 0)
		})
	}
}

func TestAWholeSyncStillWaitsOnceTheRuleIsLifted(t *testing.T) {
	s := newSurvey(t)
	s.setRule("hold", "backlog")
	wantHeld(s.ana, zeroAll, 4)
	s.setRule("frozen", "")
	s.answer(wantHeld(s.ana, apitest.Note("later"), 5).ReviewBranch, "theirs")
	s.ines.WantAnswer("SELECT sum(n) FROM counts", "0")
}

func TestRulesFollowRenames(t *testing.T) {
	const rename = `ALTER TABLE visits RENAME TO trips; ALTER TABLE trips RENAME COLUMN approved TO "is ok"`
	t.Run("that know of them", func(t *testing.T) {
		s := newSurvey(t)
		send(s.ines, rename)
		s.ines.WantAnswer("SELECT group_concat(value, ' / ') FROM trail_rules WHERE name <> 'curators'", `trips WHERE "is ok" / trips.is ok`)
		wantHeld(s.ana, approve3+zeroAll, 3)
	})
	t.Run("that don't", func(t *testing.T) {
		s := surveyOf(t, birds, "", "")
		s.ben.DB.Author = s.ines.DB.Author
		s.ben.Commit(rename)
		s.setRule("locked", "visits.approved")
		s.setRule("frozen", "visits WHERE visits.approved")
		wantHeld(s.ben, "", 0)
		wantHeld(s.ana, approve3+zeroAll, 3)
		wantHeld(s.ines, apitest.Note("one"), 0)
		wantHeld(s.ines, "ALTER TABLE trips RENAME TO outings", 0)
		if locks := must.Get(must.Get(s.ines.DB.State()).Locks(t.Context())); fmt.Sprint(locks["outings"]) != "{false [is ok] true}" {
			t.Errorf("the locks are %v", locks)
		}
	})
	t.Run("of a column that doesn't, and then of its table", func(t *testing.T) {
		s := surveyOf(t, birds, "", "")
		s.ben.DB.Author = s.ines.DB.Author
		s.ben.Commit("ALTER TABLE visits RENAME COLUMN approved TO ok")
		s.setRule("locked", "visits.approved")
		s.setRule("frozen", "visits WHERE approved")
		wantHeld(s.ben, "", 0)
		wantHeld(s.ben, "ALTER TABLE visits RENAME TO trips", 0)
		wantHeld(s.ana, approve3+zeroAll, 3)
	})
}

func TestAConditionThatLosesItsColumnFreezesEveryRow(t *testing.T) {
	s := surveyOf(t, birds, "", "")
	s.ben.DB.Author = s.ines.DB.Author
	s.ben.Commit("ALTER TABLE visits DROP COLUMN approved")
	s.setRule("frozen", "visits WHERE approved")
	wantHeld(s.ben, "", 0)
	wantHeld(s.ana, zeroAll, 4)
}

func TestARuleGuardsWhatAnUnawareLaptopPutInItsPlace(t *testing.T) {
	const (
		schema    = "CREATE TABLE t (id INTEGER PRIMARY KEY, done BOOLEAN); INSERT INTO t VALUES (1, true); CREATE TABLE notes (k TEXT PRIMARY KEY, v TEXT)"
		copyTable = "CREATE TABLE u (id INTEGER PRIMARY KEY, done BOOLEAN); INSERT INTO u SELECT id + 0, done FROM t; DROP TABLE t"
	)
	for name, story := range map[string]struct{ rule, text, replace, undo, mended, insert string }{
		"frozen table": {"frozen", "t WHERE done", copyTable, "UPDATE u SET done = false", "u WHERE done", "INSERT INTO u (id) VALUES (2)"},
		"locked table": {"locked", "t.done", copyTable, "UPDATE u SET done = false", "u.done", "INSERT INTO u (id) VALUES (2)"},
		"locked column": {"locked", "t.done", "ALTER TABLE t ADD ok BOOLEAN; UPDATE t SET ok = done; ALTER TABLE t DROP done",
			"UPDATE t SET ok = false", "t.ok", "INSERT INTO t (id) VALUES (2)"},
	} {
		for _, ruleFirst := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", rule first: ", ruleFirst), func(t *testing.T) {
				s := surveyOf(t, schema, "", "")
				s.ben.DB.Author = s.ines.DB.Author
				s.ben.Commit(story.replace)
				if !ruleFirst {
					wantHeld(s.ben, "", 0)
				}
				s.setRule(story.rule, story.text)
				wantHeld(s.ben, "", 0)
				wantHeld(s.ana, "INSERT INTO notes VALUES ('other tables', 'stay free')", 0)
				wantHeld(s.ana, story.undo, 1)
				s.ana.WantAnswer("SELECT count(*) FROM trail_held WHERE reason LIKE '%the rule "+story.rule+" names something that has been dropped%'", "1")

				send(s.ines, "")
				s.setRule(story.rule, story.mended)
				wantHeld(apitest.CloneAs(t, "Caz", s.host, ""), story.insert, 0)
			})
		}
	}
}

func TestAnApprovalWaitsIfItWouldCoverUnseenEdits(t *testing.T) {
	for name, story := range map[string]struct {
		edit             string
		byCurator, waits bool
	}{
		"a changed count":         {"UPDATE counts SET n = 0 WHERE visit = 3", false, true},
		"a new count":             {"INSERT INTO counts VALUES (3, 'swan', 1)", false, true},
		"a deleted count":         {"DELETE FROM counts WHERE visit = 3", false, true},
		"another visit's count":   {"UPDATE counts SET n = 0 WHERE visit = 2", false, false},
		"a count that was frozen": {"UPDATE counts SET n = 0 WHERE visit = 1", true, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSurvey(t)
			if story.byCurator {
				s.ana.DB.Author = s.ines.DB.Author
			}
			wantHeld(s.ana, story.edit, 0)
			if !story.waits {
				if notes := wantHeld(s.ines, approve3, 0).Notes; len(notes) > 0 {
					t.Errorf("her sync says %s", notes)
				}
				return
			}
			report := wantHeld(s.ines, approve3+"; INSERT INTO notes VALUES ('her other work', 'lands')", 1)
			if len(report.Notes) > 0 {
				t.Errorf("nothing is frozen yet, but her sync says %s", report.Notes)
			}
			s.ines.WantAnswer("SELECT count(*) FROM trail_held WHERE reason LIKE '%freezes rows of counts that others had changed%'", "1")
			must.Get(s.ines.DB.Review(t.Context(), tabletrail.ReviewOptions{Branches: []string{report.ReviewBranch}}))
			must.Get(s.ines.DB.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "theirs"}))
			wantHeld(s.ana, "INSERT INTO counts VALUES (3, 'rook', 1)", 0)
			if notes := fmt.Sprint(s.ines.SyncWith("").Notes); !strings.Contains(notes, "freezes rows of counts that others had changed") {
				t.Errorf("a count landed during her review, and her sync says %s", notes)
			}
			wantHeld(s.ana, "INSERT INTO counts VALUES (3, 'wren', 1)", 1)
		})
	}
}

func TestALockedCellCannotBeChangedByEnteringItsRowAgain(t *testing.T) {
	s := surveyOf(t, birds, "visits.approved", "")
	wantHeld(s.ben, "UPDATE visits SET note = 'x'; DELETE FROM counts", 0)
	send(s.ana, "")
	wantHeld(s.ana, "DELETE FROM visits", 1)
}

func TestANewRowWithDefaultsOfAnyTypeLands(t *testing.T) {
	s := surveyOf(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, a REAL DEFAULT 0, b TEXT DEFAULT 1, c INTEGER DEFAULT (1 + 1),
		d TEXT DEFAULT NULL, e DATE DEFAULT '2020-01-01', f COUNTER DEFAULT 0, g COUNTER)`, "t.a,t.b,t.c,t.d,t.e,t.f,t.g", "")
	wantHeld(s.ana, "INSERT INTO t (id) VALUES (1)", 0)
	wantHeld(s.ana, "UPDATE t SET f = f + 1; INSERT INTO t (id, a) VALUES (2, NULL)", 2)
}

func TestRowsThatReferToEachOtherInARing(t *testing.T) {
	s := surveyOf(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT UNIQUE COLLATE NOCASE, up TEXT REFERENCES t (code), done BOOLEAN, v TEXT);
		CREATE TABLE keyless (up TEXT REFERENCES t (code), v TEXT);
		INSERT INTO t VALUES (1, 'a', 'B', 0, ''), (2, 'b', 'C', 0, ''), (3, 'c', 'A', 1, ''), (4, 'd', 'e', NULL, ''), (5, 'e', 'd', 0, '');
		INSERT INTO keyless VALUES ('A', ''), ('d', ''), (NULL, '')`, "", "t WHERE done")
	wantHeld(s.ana, "UPDATE t SET v = 'x'; UPDATE keyless SET v = 'x'", 4)
}

func TestNoRoadLeadsRoundTheRules(t *testing.T) {
	for name, road := range map[string]func(*survey){
		"a push": func(s *survey) {
			send(s.ana, "")
			s.ana.Commit(zeroAll)
			if _, err := s.ana.DB.Push(s.Context(), "", ""); !errors.Is(err, tabletrail.ErrNotCurator) {
				s.Errorf("the push gives %v", err)
			}
		},
		"a side branch": func(s *survey) {
			must.Do(s.ana.DB.Switch(s.Context(), "side", true))
			wantHeld(s.ana, zeroAll, 0)
			must.Do(s.ana.DB.Switch(s.Context(), "main", false))
			must.Get(s.ana.DB.Merge(s.Context(), "Merge", "side"))
			wantHeld(s.ana, "", 2)
		},
		"a revert": func(s *survey) {
			send(s.ana, "")
			must.Get(s.ana.DB.Revert(s.Context(), "HEAD", 0))
			wantHeld(s.ana, "", 1)
		},
		"a stick that a volunteer carries": func(s *survey) { s.carry(s.ben) },
		"a stick that the curator carries": func(s *survey) { s.carry(s.ines) },
	} {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			s := newSurvey(t)
			send(s.ines, "UPDATE rings SET colour = 'pink'")
			before := s.guarded()
			road(s)
			s.wantGuarded(before)
		})
	}
}

// carry has somebody take home what Ana put on a stick.
func (s *survey) carry(carrier apitest.Person) {
	stick := s.TempDir() + "/stick"
	s.ana.AddRemote("stick", stick)
	s.ana.Exec(zeroAll)
	s.ana.SyncWith("stick")
	carrier.AddRemote("stick", stick)
	carrier.SyncWith("stick")
	send(carrier, "UPDATE counts SET n = 4 WHERE visit = 3")
	carrier.WantAnswer("SELECT group_concat(n) FROM counts", "5,2,0,4")
}

func TestACuratorWhoHasOthersWorkStillChangesFrozenRows(t *testing.T) {
	s := newSurvey(t)
	stick := t.TempDir() + "/stick"
	s.ana.AddRemote("stick", stick)
	s.ana.Exec("INSERT INTO visits (id) VALUES (4); INSERT INTO counts VALUES (4, 'coot', 1); UPDATE counts SET n = 0 WHERE bird = 'swan'")
	s.ana.SyncWith("stick")
	s.ines.AddRemote("stick", stick)
	s.ines.SyncWith("stick")
	wantHeld(s.ines, "UPDATE visits SET approved = true; UPDATE counts SET n = 6 WHERE n = 5", 0)
	s.ines.WantAnswer("SELECT group_concat(n) FROM counts", "6,2,7,9,1")
}

func TestARowStaysFrozenUnderAKeyThatComesWithTheSameSync(t *testing.T) {
	s := newSurvey(t)
	must.Do(s.ines.DB.Switch(t.Context(), "side", true))
	send(s.ines, "UPDATE visits SET id = 8 WHERE id = 1")
	must.Get(s.ana.DB.Pull(t.Context(), "origin", "side"))
	send(s.ana, "INSERT INTO counts VALUES (8, 'teal', 1), (2, 'teal', 1)")
	send(s.ben, "")
	s.ben.WantAnswer("SELECT group_concat(visit) FROM counts WHERE bird = 'teal'", "2")
}

func TestACuratorsCommitInTheSyncDoesNotExcuseRowsThatFollowAKey(t *testing.T) {
	for name, onSide := range map[string]string{
		"in another table": apitest.Note("side"),
		"in that table":    "UPDATE visits SET note = 'side' WHERE id = 2",
	} {
		t.Run(name, func(t *testing.T) {
			s := newSurvey(t)
			send(s.ana, "INSERT INTO sites VALUES ('pond', '')")
			s.ana.Commit("UPDATE sites SET code = 'dam' WHERE code = 'pond'")
			send(s.ines, "")
			send(s.ines, "INSERT INTO visits VALUES (4, 'pond', true, '')")
			must.Do(s.ines.DB.Switch(t.Context(), "side", true))
			send(s.ines, onSide)
			must.Get(s.ana.DB.Pull(t.Context(), "origin", "side"))
			send(s.ana, "")
			send(s.ben, "")
			s.ben.WantAnswer("SELECT site FROM visits WHERE id = 4", "pond")
		})
	}
}

func TestACommitCannotLeaveARuleGuardingNothing(t *testing.T) {
	const schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, done BOOLEAN); INSERT INTO t VALUES (1, true)"
	for name, steps := range map[string][2]string{
		"a dropped column":    {"", "ALTER TABLE t DROP done"},
		"a column made anew":  {"ALTER TABLE t RENAME done TO was", "ALTER TABLE t ADD done INTEGER; UPDATE t SET done = was; ALTER TABLE t DROP was"},
		"a table made anew":   {"ALTER TABLE t RENAME TO old", schema + "; DROP TABLE old"},
		"a copy in its stead": {"", "CREATE TABLE u (id INTEGER PRIMARY KEY, done BOOLEAN); INSERT INTO u SELECT * FROM t; DROP TABLE t"},
	} {
		for rule, text := range map[string]string{"locked": "t.done", "frozen": "t WHERE done"} {
			t.Run(name+", "+rule, func(t *testing.T) {
				p := apitest.Person{T: t, DB: apitest.NewDB(t, schema)}
				must.Do(p.DB.SetRule(t.Context(), rule, text))
				p.Commit("INSERT INTO t VALUES (2, false)")
				p.Commit("INSERT INTO t VALUES (3, false);" + steps[0])
				p.Exec(steps[1])
				_, err := p.DB.Commit(t.Context(), "Drop it")
				apitest.WantError(t, err, "the rule "+rule+" names")
				must.Do(p.DB.SetRule(t.Context(), rule, ""))
				must.Get(p.DB.Commit(t.Context(), "Drop it"))
			})
		}
	}
}

func TestBadRulesAreRefused(t *testing.T) {
	db := apitest.NewDB(t, birds+"CREATE TABLE log (at TEXT DEFAULT CURRENT_TIMESTAMP)")
	for _, bad := range [][3]string{
		{"frozen", "visits", "TABLE WHERE CONDITION"},
		{"frozen", ";", "names no table"},
		{"frozen", "visits WHERE 1) OR (1", "syntax error"},
		{"frozen", "trips WHERE approved", "no such table"},
		{"frozen", `visits WHERE "aproved"`, "no such column"},
		{"frozen", "visits WHERE random() > 0", "one answer on every laptop"},
		{"frozen", "visits WHERE note < date('now')", "clock"},
		{"frozen", "visits WHERE note < CURRENT_DATE", "one answer on every laptop"},
		{"frozen", "visits WHERE date(note, 'localtime')", "time zone"},
		{"frozen", "visits WHERE id IN (SELECT visit FROM counts)", "subqueries"},
		{"frozen", "visits WHERE id = ?", "parameters"},
		{"locked", "visits.aproved", "no such column"},
		{"locked", "visits.", "no such table"},
		{"locked", "log.at", "not constant"},
	} {
		apitest.WantError(t, db.SetRule(t.Context(), bad[0], bad[1]), bad[2])
	}
	must.Do(db.SetRule(t.Context(), "frozen", "VISITS where note IN ('a;b', 'c'); sites WHERE name = 'x'"))
	apitest.WantAnswers(t, db, map[string]string{"SELECT value FROM trail_rules": "visits WHERE note IN ('a;b', 'c'); sites WHERE name = 'x'"})
	must.Get(db.Exec(t.Context(), "UPDATE trail_rules SET value = 'visits WHERE random()'"))
	_, err := db.Commit(t.Context(), "By SQL")
	apitest.WantError(t, err, "one answer on every laptop")
}
