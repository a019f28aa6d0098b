package checks_test

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

var mouse = capture(4, 1, "PP", 9000)

func TestOnlyDoubtfulRowsWait(t *testing.T) {
	const rebuild = `CREATE TABLE fresh (wgt REAL, id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits, kind TEXT REFERENCES species, note TEXT, ticks COUNTER);
		INSERT INTO fresh SELECT wgt, id, visit, kind, note, ticks FROM captures; DROP TABLE captures; ALTER TABLE fresh RENAME TO captures`
	for name, story := range map[string]struct {
		// meanwhile is what Ines syncs first, and Ana doesn't hear of.
		meanwhile, ana, held string
	}{
		"sound rows":                   {"", capture(4, 1, "DM", 70) + "UPDATE captures SET wgt = NULL WHERE id = 1; DELETE FROM captures WHERE id = 2", ""},
		"a heavy mouse":                {"", mouse + capture(5, 1, "DM", 40), "captures[4]"},
		"an edit":                      {"", "UPDATE captures SET wgt = 65", "captures[1] captures[3]"},
		"another parent":               {"", "UPDATE captures SET kind = 'PP'", "captures[2]"},
		"a grandparent":                {"", "INSERT INTO visits VALUES (3, 2, NULL);" + capture(4, 3, "PP", 1), "captures[4]"},
		"two checks on one row":        {"", capture(4, 2, "PP", 9000), "captures[4]"},
		"a limit lowered meanwhile":    {"UPDATE species SET maxwgt = 10", capture(4, 1, "PP", 20) + "UPDATE captures SET note = 'x'", "captures[4]"},
		"a limit raised meanwhile":     {"UPDATE species SET maxwgt = 9000", mouse, ""},
		"two cells that merge":         {"UPDATE captures SET kind = 'PP', wgt = 60 WHERE id = 2; UPDATE captures SET kind = 'PP' WHERE id = 1", "UPDATE captures SET wgt = 65 WHERE id = 2", "captures[2]"},
		"counts that add up":           {"UPDATE captures SET ticks = ticks + 6 WHERE id = 1", "UPDATE captures SET ticks = ticks + 6", "captures[1]"},
		"a row renumbered meanwhile":   {"UPDATE captures SET id = 7 WHERE id = 1", "UPDATE captures SET wgt = 31 WHERE id = 1", "captures[1]"},
		"a parent renamed meanwhile":   {"UPDATE species SET code = 'XX' WHERE code = 'PP'", mouse + capture(5, 1, "PP", 9), "captures[4]"},
		"the curator's own mouse":      {"UPDATE captures SET wgt = 99", "UPDATE captures SET wgt = 99", ""},
		"a column added meanwhile":     {"ALTER TABLE captures ADD COLUMN sex TEXT", mouse + capture(5, 1, "PP", 9), "captures[4]"},
		"columns renamed meanwhile":    {"ALTER TABLE captures RENAME COLUMN wgt TO mass; ALTER TABLE species RENAME COLUMN maxwgt TO wgt", mouse + capture(5, 1, "PP", 9), "captures[4]"},
		"a parent's table renamed":     {"ALTER TABLE species RENAME TO taxa", mouse + capture(5, 1, "PP", 9), "captures[4]"},
		"the table rebuilt meanwhile":  {rebuild, mouse + capture(5, 1, "PP", 9), "captures[4]"},
		"she unsets the check herself": {"", "DELETE FROM trail_rules WHERE name = 'check/heavy';" + mouse, `captures[4] trail_rules["check/heavy"]`},
	} {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			t.Parallel()
			s := newSurvey(t)
			wantHeld(s.ines, story.meanwhile, "")
			wantHeld(s.ana, story.ana+";"+apitest.Note("lands"), story.held)
			s.ana.WantAnswer("SELECT count(*) FROM notes", "1")
		})
	}
}

func TestAnAcceptanceLasts(t *testing.T) {
	s := newSurvey(t)
	s.ana.Exec(mouse)
	status := must.Get(s.ana.DB.Status(t.Context()))
	const reason = "has 1 row of captures that the check heavy doubts: Weigh it again, or say why"
	if !slices.Equal(status.WouldBeHeld, []string{reason}) || len(status.Doubts) != 1 || status.Doubts[0].First[0] != "id = 4" {
		t.Fatalf("the status warns of %q and %v", status.WouldBeHeld, status.Doubts)
	}
	wantHeld(s.ana, "", "captures[4]")
	s.ana.WantAnswer("SELECT reason FROM trail_held", "rule check/heavy: the sync "+reason)
	s.answerAll("theirs")
	wantHeld(s.ana, "", "")
	wantHeld(s.ana, "UPDATE captures SET note = 'truly', id = 40 WHERE id = 4; UPDATE visits SET id = 11 WHERE id = 1; UPDATE species SET code = 'XX' WHERE code = 'PP'", "")
	send(s.ines, "")
	send(s.ines, "UPDATE species SET maxwgt = 25 WHERE code = 'XX'")
	wantHeld(s.ana, "UPDATE captures SET note = 'really' WHERE id = 40", "")
	wantHeld(s.ana, "UPDATE captures SET wgt = 9001 WHERE id = 40", "captures[40]")
	s.answerAll("ours")
	s.ines.WantAnswer("SELECT wgt || note FROM captures WHERE id = 40", "9000.0really")
	if found := must.Get(must.Get(s.ines.DB.State()).Matches(t.Context(), "heavy")); !slices.Equal(found.First, []string{"id = 40"}) {
		t.Fatalf("the check is met by %q", found.First)
	}
}

func TestACuratorIsWarnedAndNotHeld(t *testing.T) {
	s := newSurvey(t)
	s.ines.Exec(mouse)
	if status := must.Get(s.ines.DB.Status(t.Context())); len(status.WouldBeHeld) > 0 || len(status.Doubts) != 1 {
		t.Fatalf("the status warns of %q and %v", status.WouldBeHeld, status.Doubts)
	}
	wantHeld(s.ines, "", "")
}

func TestALimitThatWaitsLetsNothingThrough(t *testing.T) {
	s := newSurvey(t)
	s.setRules("locked", "species")
	wantHeld(s.ana, "UPDATE species SET maxwgt = 9999 WHERE code = 'PP';"+mouse+capture(5, 1, "PP", 9), `captures[4] species["PP"]`)
}

func TestHeldRowsStillWaitOnceTheCheckIsUnset(t *testing.T) {
	for _, hold := range []string{"rows", "backlog"} {
		s := newSurvey(t)
		s.setRules("hold", hold)
		wantHeld(s.ana, mouse, "captures[4]")
		s.setRules("check/heavy", "")
		send(s.ana, apitest.Note("later"))
		send(s.ines, "")
		must.Get(s.ines.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
		s.ines.WantAnswer("SELECT count(*) FROM captures WHERE id = 4", "0")
		s.answerAll("theirs")
		s.ines.WantAnswer("SELECT count(*) FROM captures WHERE id = 4", "1")
	}
}

func TestAPushPassesNoCheck(t *testing.T) {
	s := newSurvey(t)
	s.ana.Commit(mouse)
	_, err := s.ana.DB.Push(t.Context(), "", "")
	apitest.WantError(t, err, "the check heavy doubts")
}

func TestASeasonIsClosed(t *testing.T) {
	s := newSurvey(t)
	const season = "visits WHERE day < '2026-01-01'"
	s.setRules("frozen", season, "check/closed", season)
	wantHeld(s.ana, `INSERT INTO visits VALUES (3, 1, '2025-12-30'), (4, 1, '2026-01-01'); UPDATE visits SET day = '2025-03-01' WHERE id = 2;
		UPDATE captures SET wgt = 22 WHERE kind = 'PP';`+capture(4, 3, "PP", 9)+capture(5, 4, "PP", 9)+capture(6, 9, "PP", 9),
		"captures[3] captures[4] captures[6] visits[2] visits[3]")
}

func (s *survey) wantChecks(want string) {
	s.Helper()
	var got []string
	for _, c := range must.Get(must.Get(s.ines.DB.State()).Checks(s.Context())) {
		got = append(got, strings.TrimSpace(c.Rows+" "+c.Problem))
	}
	if strings.Join(got, "\n") != want {
		s.Fatalf("the checks are\n%s", strings.Join(got, "\n"))
	}
}

func TestAChecksNamesFollowRenames(t *testing.T) {
	s := newSurvey(t)
	s.setRules("check/ticks", "captures WHERE captures.wgt > (SELECT maxwgt FROM species WHERE captures.kind = code) AND kind.code <> 'wgt'")
	send(s.ines, `ALTER TABLE captures RENAME COLUMN wgt TO "the mass"; ALTER TABLE captures ADD COLUMN wgt REAL; ALTER TABLE captures RENAME COLUMN kind TO taxon;
		ALTER TABLE species RENAME COLUMN code TO id; ALTER TABLE species RENAME TO taxa; ALTER TABLE visits RENAME COLUMN plot TO site; ALTER TABLE captures RENAME TO mice`)
	s.wantChecks(`mice WHERE "the mass" > taxa.maxwgt
mice WHERE NOT visit.site.open
mice WHERE mice."the mass" > (SELECT maxwgt FROM taxa WHERE mice.taxon = id) AND taxon.id <> 'wgt'`)
}

func TestACommitCannotBreakACheck(t *testing.T) {
	for _, script := range []string{"ALTER TABLE plots DROP COLUMN open", "DROP TABLE captures", "ALTER TABLE captures DROP COLUMN visit"} {
		s := newSurvey(t)
		s.ines.Exec(script)
		_, err := s.ines.DB.Commit(t.Context(), "Drop")
		apitest.WantError(t, err, "Change or unset that check in the same commit")
		s.setRules("check/heavy", "", "check/shut", "", "check/ticks", "")
	}
}

func TestACheckThatMeetsAnotherCuratorsChange(t *testing.T) {
	for script, want := range map[string]struct{ held, check string }{
		"ALTER TABLE notes RENAME COLUMN v TO w; ALTER TABLE notes RENAME TO jots": {`notes["b"]`, "jots WHERE w = 'odd'"},
		"ALTER TABLE notes DROP COLUMN v":                                          {`notes["a"] notes["b"]`, "notes WHERE v = 'odd' the condition reads no column of notes"},
	} {
		s := newSurvey(t)
		s.setRules("curators", "ines@example.org,ben@example.org", "check/heavy", "", "check/shut", "", "check/ticks", "")
		send(s.ben, "")
		s.setRules("check/odd", "notes WHERE v = 'odd'")
		wantHeld(s.ben, script, "")
		value := map[bool]string{true: "NULL", false: "'odd'"}[strings.Contains(script, "DROP")]
		wantHeld(s.ana, "INSERT INTO notes VALUES ('a', NULL), ('b', "+value+")", want.held)
		send(s.ines, "")
		s.wantChecks(want.check)
	}
}

func TestWhatACheckMayNotDo(t *testing.T) {
	db := apitest.NewDB(t, rodents)
	db.Author = "Ines <ines@example.org>"
	must.Get(db.AddReader(t.Context(), "office", "ines@example.org", filepath.Join(t.TempDir(), "spare")))
	must.Get(db.Exec(t.Context(), "ALTER TABLE plots ADD COLUMN owner PRIVATE(office); CREATE TABLE moves (a INTEGER REFERENCES plots, b INTEGER REFERENCES plots)"))
	for rows, want := range map[string]string{
		"":                                                                 "needs its rows",
		"captures":                                                         "TABLE WHERE CONDITION",
		"captures WHERE wgt > 1; DROP TABLE x":                             "TABLE WHERE CONDITION",
		"captures WHERE wgt > 1) OR (1":                                    "TABLE WHERE CONDITION",
		"mice WHERE wgt > 1":                                               "no such table: mice",
		"trail_rules WHERE name = ''":                                      "no such table",
		"captures WHERE wgt > mass":                                        "no such column: mass",
		`captures WHERE wgt > "mass"`:                                      "no such column",
		"captures WHERE wgt > species.mass":                                "no such column: species.mass",
		"captures WHERE note.x":                                            "note is neither",
		"moves WHERE plots.open":                                           "several foreign keys",
		"captures WHERE wgt > random()":                                    "one answer on every laptop",
		"captures WHERE visit.day > date('now')":                           "clock",
		"visits WHERE day > CURRENT_DATE":                                  "one answer on every laptop",
		"captures WHERE wgt > ?":                                           "one answer on every laptop",
		"visits WHERE plot.owner = 'Kay'":                                  "owner is private",
		"plots WHERE owner IS NULL":                                        "owner is private",
		"captures WHERE true":                                              "reads no column",
		"captures WHERE wgt > (SELECT avg(wgt) FROM captures)":             "reads another table by",
		"captures WHERE (SELECT id FROM visits WHERE plot = visit)":        "reads another table by",
		"captures WHERE (SELECT open FROM plots WHERE id = id)":            "reads another table by",
		"captures WHERE kind IN (SELECT code FROM species)":                "reads another table by",
		"captures WHERE kind IN species":                                   "a condition",
		"captures WHERE note = '" + strings.Repeat("x", 5000) + "' OR wgt": "may have 4000 bytes",
	} {
		if err := db.SetCheck(t.Context(), tabletrail.Check{Name: "bad", Rows: rows}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.70s: %v", rows, err)
		}
	}
	apitest.WantError(t, db.SetCheck(t.Context(), tabletrail.Check{Name: "a b", Rows: "captures WHERE wgt"}), "a check's name")
	must.Do(db.SetCheck(t.Context(), tabletrail.Check{Name: "Named", Rows: "captures WHERE (SELECT open FROM plots WHERE name = note) -- Why"}))
	must.Get(db.Exec(t.Context(), "UPDATE captures SET note = iif(id = 1, 'WASH', 'ridge')"))
	if doubts := must.Get(must.Get(db.State()).Doubts(t.Context(), nil)); len(doubts) != 1 || doubts[0].Rows != 1 || doubts[0].Check.Why != "Why" {
		t.Errorf("the doubts are %v", doubts)
	}
	must.Get(db.Exec(t.Context(), "UPDATE trail_rules SET value = 'captures WHERE wgt > random()' WHERE name = 'check/named'"))
	_, err := db.Commit(t.Context(), "By SQL")
	apitest.WantError(t, err, "one answer on every laptop")
}

func TestAViewerChangesNothing(t *testing.T) {
	for _, curators := range []string{"ines@example.org", ""} {
		for _, hold := range []string{"rows", "backlog"} {
			s := newSurvey(t)
			s.setRules("curators", curators, "hold", hold, "viewers", "Ben <BEN@example.org>")
			wantHeld(s.ben, "DELETE FROM captures WHERE id = 1;"+apitest.Note("ben"), `captures[1] notes["ben"]`) // he has not heard
			wantHeld(s.ana, "UPDATE captures SET note = 'x' WHERE id = 2", `captures[1] notes["ben"]`)
			send(s.ines, "")
			must.Get(s.ines.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
			s.ines.WantAnswer("SELECT count(*) || ' ' || (SELECT count(*) FROM notes) FROM captures", "3 0")
			s.answerAll("ours")

			wantHeld(s.ben, "", "")
			must.Get(s.ben.DB.AddTag(t.Context(), "mine", "HEAD"))
			_, errPush := s.ben.DB.Push(t.Context(), "", "mine")
			s.ben.Exec("DELETE FROM captures")
			_, errCommit := s.ben.DB.Commit(t.Context(), "Oops")
			_, errSync := s.ben.DB.Sync(t.Context(), tabletrail.SyncOptions{Message: "Oops"})
			if !errors.Is(errPush, tabletrail.ErrViewer) || !errors.Is(errCommit, tabletrail.ErrViewer) || !errors.Is(errSync, tabletrail.ErrViewer) {
				t.Fatalf("the viewer met %v, %v and %v", errPush, errCommit, errSync)
			}

			s.setRules("viewers", "")
			must.Get(s.ben.DB.Fetch(t.Context(), ""))
			must.Get(s.ben.DB.Commit(t.Context(), "A member again"))
		}
	}
}

func TestNobodyMakesHerselfOrACuratorAViewer(t *testing.T) {
	s := newSurvey(t)
	apitest.WantError(t, s.ana.DB.SetRule(t.Context(), "viewers", "ana@example.org"), "could not commit that rule")
	apitest.WantError(t, s.ines.DB.SetRule(t.Context(), "viewers", "ines@example.org"), "both a curator and a viewer")
	apitest.WantError(t, s.ines.DB.SetRule(t.Context(), "viewers", "dash"), "viewers are mail addresses")
}

func TestAnInvitedViewerJoinsAndReads(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, map[string]string{"viewers": "dash@example.org"})
	dash, ana := g.Member("Dash"), g.Member("Ana")
	ana.Lands(apitest.Note("ana"))
	dash.Send("")
	if n := apitest.One(dash.DB.SQL(), "SELECT count(*) FROM notes WHERE k = 'ana'"); n != int64(1) {
		t.Fatalf("the viewer has %v of the notes", n)
	}
	ana.Send("")
	ana.WantNoWarningsAtAll()
}
