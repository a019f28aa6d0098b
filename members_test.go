package tabletrail_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tabletrail"
	"tabletrail/internal/members"
)

const (
	carlaName   = "Carla Curator <carla@example.org>"
	anaName     = "Ana Silva <ana@example.org>"
	malloryName = "Mal Lory <mal@example.org>"
)

// A laptop is a person with a settings folder, and so a signing key, of their own.
type laptop struct {
	person
	settings string
}

// on runs a function as the user who has a settings folder.
func on(t *testing.T, settings string, run func()) {
	for _, name := range []string{"XDG_CONFIG_HOME", "HOME", "LocalAppData"} {
		t.Setenv(name, settings)
	}
	t.Setenv("TABLETRAIL_AUTHOR", "")
	run()
}

func newLaptop(t *testing.T, open func(dir string) (*tabletrail.DB, error)) (l laptop, err error) {
	l = laptop{person: person{T: t}, settings: t.TempDir()}
	on(t, l.settings, func() {
		if l.db, err = open(filepath.Join(t.TempDir(), "rivers")); err == nil {
			must(l.db.LaptopKey())
			t.Cleanup(func() { check(l.db.Close()) })
		}
	})
	return l, err
}

// A guild is a survey on a folder, with a curator and a locked table.
type guild struct {
	*testing.T
	host  string
	carla laptop
}

func newGuild(t *testing.T, rules map[string]string) *guild {
	g := &guild{T: t, host: filepath.Join(t.TempDir(), "host")}
	g.carla = must(newLaptop(t, func(dir string) (*tabletrail.DB, error) { return tabletrail.Init(t.Context(), dir) }))
	g.carla.db.Author = carlaName
	check(g.carla.db.AddRemote(t.Context(), "origin", g.host, ""))
	g.carla.exec("CREATE TABLE sites (k TEXT PRIMARY KEY, v TEXT); CREATE TABLE notes (k TEXT PRIMARY KEY, v TEXT); INSERT INTO sites VALUES ('weir', 'Avon'); INSERT INTO notes VALUES ('n', '')")
	check(g.carla.db.SetRules(t.Context(), map[string]string{"curators": "carla@example.org", "locked": "sites"}))
	check(g.carla.db.SetRules(t.Context(), rules))
	g.carla.lands("")
	return g
}

func (g *guild) invite(name string) tabletrail.Invitation {
	inv := must(g.carla.db.Invite(g.Context(), tabletrail.InviteOptions{Person: name}))
	g.carla.share()
	return inv
}

func (g *guild) tryJoin(inv tabletrail.Invitation) (laptop, error) {
	return newLaptop(g.T, func(dir string) (*tabletrail.DB, error) {
		return tabletrail.Join(g.Context(), inv, dir, tabletrail.JoinOptions{})
	})
}

// member returns the laptop of somebody who has been invited, and whose first work has landed.
func (g *guild) member(name string) laptop {
	l := must(g.tryJoin(g.invite(name)))
	l.lands(note(name))
	return l
}

// stranger returns a clone, which no invitation vouches for.
func (g *guild) stranger(name string) laptop {
	l := must(newLaptop(g.T, func(dir string) (*tabletrail.DB, error) {
		return tabletrail.Clone(g.Context(), g.host, dir, tabletrail.CloneOptions{})
	}))
	l.db.Author = name
	return l
}

func note(key string) string { return fmt.Sprintf("INSERT INTO notes VALUES ('%s', '')", key) }

func (l laptop) share() {
	l.Helper()
	if shared, err := l.db.ShareMembers(l.Context()); !shared {
		l.Fatalf("the members were not shared: %v", err)
	}
}

func (l laptop) send(script string) tabletrail.SyncReport {
	if script != "" {
		l.exec(script)
	}
	report := must(l.db.Sync(l.Context(), tabletrail.SyncOptions{Message: "Work"}))
	check(report.Behind)
	return report
}

// lands syncs after a script, which may be empty. Nothing may wait, and nothing be warned of.
func (l laptop) lands(script string) {
	l.Helper()
	if report := l.send(script); report.Outcome == tabletrail.InReview || len(report.Warnings) > 0 {
		l.Fatalf("outcome %s, held %v, warnings %v", report.Outcome, report.Held, report.Warnings)
	}
}

// waits syncs after a script, all of which must wait for a reason. It returns the review branch.
func (l laptop) waits(script, why string) string {
	l.Helper()
	report := l.send(script)
	if !report.WaitsWhole {
		l.Fatalf("outcome %s, with %v held", report.Outcome, report.Held)
	}
	waiting := must(l.db.Waiting(tabletrail.ReviewOptions{Branches: []string{report.ReviewBranch}}))[0]
	if !waiting.HeldByRule || !strings.Contains(strings.Join(waiting.Why, "; "), why) {
		l.Fatalf("it waits since it %q, want %q", waiting.Why, why)
	}
	return report.ReviewBranch
}

// isRefused syncs a side branch after a script, which the rule of names must refuse.
func (l laptop) isRefused(script, why string) {
	l.Helper()
	if script != "" {
		l.exec(script)
	}
	if _, err := l.db.Sync(l.Context(), tabletrail.SyncOptions{Message: "Work"}); !errors.Is(err, tabletrail.ErrNotCurator) || !strings.Contains(err.Error(), why) {
		l.Fatalf("the sync gave %v, want a refusal with %q", err, why)
	}
}

// warns syncs, and wants a warning with each of some texts.
func (l laptop) warns(texts ...string) {
	l.Helper()
	warnings := fmt.Sprint(l.send("").Warnings)
	for _, text := range texts {
		if !strings.Contains(warnings, text) {
			l.Fatalf("warnings %s, want %q", warnings, text)
		}
	}
}

func (l laptop) wantNoWarningsAtAll() {
	l.Helper()
	if warnings := must(l.db.VerifyNames(l.Context(), true)); len(warnings) > 0 {
		l.Fatal(warnings)
	}
}

// unproved returns the authors that the log marks.
func (l laptop) unproved() (authors []string) {
	for c, err := range must(l.db.State()).Log(l.Context(), "HEAD") {
		check(err)
		if c.Unproved {
			authors = append(authors, c.Author)
		}
	}
	return authors
}

const roll = "SELECT group_concat(email || ' ' || role || ' ' || state || ' ' || (last_sync IS NOT NULL) || ' ' || coalesce(version, '-') || ' ' || held_rows, ', ') FROM trail_members"

func TestAnInvitationAdmitsItsPersonWithTheirFirstWork(t *testing.T) {
	g := newGuild(t, nil)
	inv := g.invite(anaName)
	manifest := must(os.ReadFile(filepath.Join(g.host, "manifest")))
	ana := must(g.tryJoin(inv))
	ana.lands("")
	if !slices.Equal(manifest, must(os.ReadFile(filepath.Join(g.host, "manifest")))) {
		t.Error("joining and reading wrote to the host")
	}
	v := tabletrail.Version
	g.carla.wantAnswer(roll, "ana@example.org member invited 0 - 0, carla@example.org curator active 1 "+v+" 0")

	if report := ana.send(note("a")); report.Outcome != tabletrail.Landed || report.RowsSent != 1 {
		t.Errorf("outcome %s, %d rows sent", report.Outcome, report.RowsSent)
	}
	ana.send("UPDATE sites SET v = 'Exe'")
	g.carla.lands("")
	g.carla.wantAnswer(roll, "ana@example.org member active 1 "+v+" 1, carla@example.org curator active 1 "+v+" 0")
	if marked := g.carla.unproved(); len(marked) > 0 {
		t.Errorf("the log marks %v", marked)
	}
	g.stranger("Reader").wantNoWarningsAtAll()
}

func TestInvitingLeavesUncommittedChangesAlone(t *testing.T) {
	g := newGuild(t, nil)
	g.carla.exec(note("half typed"))
	ana := g.member(anaName)
	ana.wantAnswer("SELECT count(*) FROM notes WHERE k = 'half typed'", "0")
	g.carla.lands("")
	g.carla.wantAnswer("SELECT count(*) FROM notes", "3")
}

func TestAnInviteeMayBeQuickerThanTheCurator(t *testing.T) {
	g := newGuild(t, nil)
	ana := must(g.tryJoin(must(g.carla.db.Invite(t.Context(), tabletrail.InviteOptions{Person: anaName}))))
	ana.lands(note("before names are proved"))
	ben := must(g.tryJoin(must(g.carla.db.Invite(t.Context(), tabletrail.InviteOptions{Person: "Ben"}))))
	g.carla.lands("")
	ana.lands(note("after"))
	ben.lands(note("with no address"))

	cy := must(g.tryJoin(must(g.carla.db.Invite(t.Context(), tabletrail.InviteOptions{Person: "Cy <cy@example.org>"}))))
	cy.waits(note("too early"), "lists no such invitation")
	g.carla.lands("")
	cy.lands("")
	cy.wantAnswer("SELECT count(*) FROM notes", "5")
	cy.wantNoWarningsAtAll()
}

func TestABorrowedNameWaits(t *testing.T) {
	for borrowed, why := range map[string]string{
		carlaName:                                 "from the laptop of mal@example.org",
		"x <CARLA@example.org>":                   "from the laptop of mal@example.org",
		anaName:                                   "from the laptop of mal@example.org",
		"New <new@example.org>":                   "from the laptop of mal@example.org",
		"carla  curator. <mal@example.org>":       "which is not theirs",
		"Curator, Carla <mal@example.org>":        "which is not theirs",
		"Carla Curator (via M) <mal@example.org>": "which is not theirs",
		"Carla; Mal <mal@example.org>":            "which is not theirs",
		"<carla@example.org> <mal@example.org>":   "which is not theirs",
	} {
		t.Run(borrowed, func(t *testing.T) {
			g := newGuild(t, nil)
			g.member(anaName)
			mallory := g.member(malloryName)
			mallory.db.Author = borrowed
			mallory.commit("UPDATE sites SET v = 'Exe'")
			mallory.db.Author = "Mallory L. <mal@example.org>"
			mallory.commit(note("under her own name"))
			if _, err := mallory.db.Push(t.Context(), "", ""); !errors.Is(err, tabletrail.ErrNotCurator) {
				t.Errorf("push: %v", err)
			}
			branch := mallory.waits("", why)
			must(g.carla.db.Review(t.Context(), tabletrail.ReviewOptions{}))
			g.carla.lands("")
			g.carla.wantAnswer("SELECT v || (SELECT count(*) FROM notes) FROM sites", "Avon3")

			must(g.carla.db.Reject(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}, "Not yours"))
			mallory.lands(note("honest again"))
			mallory.wantAnswer("SELECT v || (SELECT count(*) FROM notes) FROM sites", "Avon4")
			mallory.wantNoWarningsAtAll()
		})
	}
}

func TestABorrowedAddressGivesNoCuratorsPowers(t *testing.T) {
	g := newGuild(t, nil)
	mallory := g.member(malloryName)
	branch := mallory.send("UPDATE sites SET v = 'Exe'").ReviewBranch
	for _, author := range []string{malloryName, carlaName} {
		mallory.db.Author = author
		_, reviewing := mallory.db.Review(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}, Accept: true})
		_, inviting := mallory.db.Invite(t.Context(), tabletrail.InviteOptions{Person: carlaName})
		_, revoking := mallory.db.Revoke(t.Context(), "mal@example.org", "")
		_, admitting := mallory.db.Admit(t.Context(), "carla@example.org", must(mallory.db.LaptopKey()))
		for _, err := range []error{reviewing, inviting, revoking, admitting, mallory.db.Reclaim(t.Context())} {
			if !errors.Is(err, tabletrail.ErrNotCurator) {
				t.Errorf("as %s: %v", author, err)
			}
		}
	}
	mallory.db.Author = malloryName
	report := mallory.send("UPDATE trail_keys SET email = 'carla@example.org' WHERE kind = 'joined'; DELETE FROM trail_rules WHERE name = 'names'")
	if report.Outcome != tabletrail.InReview {
		t.Errorf("outcome %s", report.Outcome)
	}
	g.carla.lands("")
	g.carla.wantAnswer("SELECT count(*) || (SELECT value FROM trail_rules WHERE name = 'names') FROM trail_keys WHERE email = 'carla@example.org'", "1proved")
}

func TestAcceptedWorkStaysMarked(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	branch := g.stranger(anaName).waits(note("by a stranger"), "which is not admitted")
	must(g.carla.db.Review(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}, Accept: true}))
	g.carla.lands("")
	ana.lands("")
	cells := must(must(ana.db.State()).Blame(t.Context(), "", "notes", "by a stranger"))
	if marked := ana.unproved(); !slices.Equal(marked, []string{anaName}) || !cells[0].Commit.Unproved {
		t.Errorf("the log marks %v, and blame gives %v", marked, cells[0].Commit)
	}
	ana.wantNoWarningsAtAll()
}

func TestARevokedLaptopWaitsWheneverItSigned(t *testing.T) {
	g := newGuild(t, nil)
	ana, ben := g.member(anaName), g.member("Ben <ben@example.org>")
	spare := g.invite(anaName)
	ana.lands(note("in good time"))
	ana.commit(note("signed before"))
	g.carla.lands("")
	must(g.carla.db.Revoke(t.Context(), "Ana@example.org", ""))
	g.carla.share()
	ana.waits("", "from a laptop that is revoked")
	if _, err := g.tryJoin(spare); !errors.Is(err, tabletrail.ErrRevokedInvitation) {
		t.Error(err)
	}
	ben.lands(note("nobody else is disturbed"))
	ben.wantAnswer("SELECT state || held_rows FROM trail_members WHERE name = 'Ana Silva'", "revoked1")

	must(g.carla.db.Admit(t.Context(), "ana@example.org", ""))
	g.carla.share()
	ana.lands("")
	ana.wantAnswer("SELECT count(*) FROM notes", "6")
	ana.wantNoWarningsAtAll()
}

func TestRevokingMeetsAJoinThatItHasNotSeen(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	must(g.carla.db.Revoke(t.Context(), "ana@example.org", ""))
	g.carla.share()
	ana.waits(note("a"), "revoked")
	on(t, ana.settings, func() { check(ana.db.Accept(t.Context(), g.invite(anaName))) })
	must(ana.db.Pull(t.Context(), "", ""))
	ana.lands("")
}

func TestOneLaptopIsRevokedAndAnotherGoesOn(t *testing.T) {
	g := newGuild(t, nil)
	stolen := g.member(anaName)
	second := must(g.tryJoin(g.invite(anaName)))
	second.lands(note("second"))
	g.carla.lands("")
	must(g.carla.db.Revoke(t.Context(), "ana@example.org", must(stolen.db.LaptopKey())[:16]))
	g.carla.share()
	stolen.waits(note("thief"), "revoked")
	second.lands(note("goes on"))
}

func TestAnInvitationWorksOnce(t *testing.T) {
	g := newGuild(t, nil)
	inv := g.invite(anaName)
	ana, thief := must(g.tryJoin(inv)), must(g.tryJoin(inv))
	thief.commit(note("thief"))
	ana.lands(note("ana"))
	thief.waits("", "another laptop has used the invitation")
	if _, err := g.tryJoin(inv); !errors.Is(err, tabletrail.ErrUsedInvitation) {
		t.Error(err)
	}
	on(t, ana.settings, func() {
		again := must(tabletrail.Join(t.Context(), inv, t.TempDir(), tabletrail.JoinOptions{}))
		defer again.Close()
		laptop{person: person{t, again}}.lands(note("a second folder on the same laptop"))
	})

	inv = g.invite(malloryName)
	inv.Name = "Carla Curator"
	must(g.tryJoin(inv)).waits(note("name"), "no such invitation")
	inv.Email = "carla@example.org"
	must(g.tryJoin(inv)).waits(note("address"), "no such invitation")
}

func TestOfManyWhoRaceWithOneInvitationOneLands(t *testing.T) {
	g := newGuild(t, nil)
	inv := g.invite(anaName)
	var racers []laptop
	for i := range 6 {
		racers = append(racers, must(g.tryJoin(inv)))
		racers[i].commit(note(fmt.Sprint(i)))
	}
	var wg sync.WaitGroup
	for _, l := range racers {
		wg.Go(func() { l.send("") })
	}
	wg.Wait()
	g.carla.lands("")
	g.carla.wantAnswer("SELECT count(*) || ' ' || (SELECT count(*) FROM trail_keys WHERE kind = 'joined') FROM notes", "2 1")
	g.carla.wantNoWarningsAtAll()
}

func TestHonestWorkNeverDrawsAWarning(t *testing.T) {
	g := newGuild(t, nil)
	var crew []laptop
	for i := range 8 {
		crew = append(crew, must(g.tryJoin(g.invite(fmt.Sprintf("P%d <p%[1]d@example.org>", i)))))
	}
	for round := range 3 {
		var wg sync.WaitGroup
		for i, l := range crew {
			for n := range 1 + 35*(i/7) { // more than one signature covers
				l.commit(note(fmt.Sprint(round, i, n)))
			}
			if i%3 == 0 {
				l.commit(fmt.Sprintf("UPDATE notes SET v = '%d %d' WHERE k = 'n'", round, i))
			}
			wg.Go(func() {
				if report := l.send(""); report.WaitsWhole || len(report.Warnings) > 0 {
					t.Errorf("round %d: %v, %v", round, report.Held, report.Warnings)
				}
			})
		}
		wg.Wait()
	}
	if opened := must(g.carla.db.Review(t.Context(), tabletrail.ReviewOptions{})); opened.Conflicts == 0 {
		t.Fatalf("nothing clashed: %v", opened.Notes)
	}
	for must(g.carla.db.Status(t.Context())).Conflicts > 0 {
		g.carla.exec("UPDATE trail_conflicts SET take = 'theirs'")
	}
	g.carla.lands("")
	must(g.carla.db.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
	seeded := must(newLaptop(t, func(dir string) (*tabletrail.DB, error) {
		return tabletrail.Clone(t.Context(), g.host, dir, tabletrail.CloneOptions{Seed: crew[0].db.Dir()})
	}))
	for _, l := range []laptop{crew[1], g.stranger("Reader"), seeded} {
		l.lands("")
		l.wantNoWarningsAtAll()
		l.wantAnswer("SELECT count(*) || ' ' || (SELECT count(*) FROM trail_held) FROM notes", "130 0")
		if marked := l.unproved(); len(marked) > 0 {
			t.Errorf("the log marks %v", marked)
		}
	}
}

func TestWorkThatGoesOnWithHeldRowsIsStillProved(t *testing.T) {
	g := newGuild(t, nil)
	ana, ben := g.member(anaName), g.member("Ben <ben@example.org>")
	ben.lands("UPDATE notes SET v = 'ben' WHERE k = 'n'")
	ana.commit("UPDATE notes SET v = 'ana' WHERE k = 'n';" + note("a"))
	unheard := laptop{person: person{t, nil}}
	on(t, ana.settings, func() {
		unheard.db = copyOf(t, ana.db)
		unheard.commit("UPDATE notes SET v = 'ana again' WHERE k = 'n';" + note("b"))
	})
	for _, l := range []laptop{ana, unheard} {
		if report := l.send(""); report.HeldRows != 1 || report.WaitsWhole || len(report.Warnings) > 0 {
			t.Fatalf("%v, %v", report.Held, report.Warnings)
		}
	}
	ben.lands("")
	ben.wantNoWarningsAtAll()
}

func TestCarriedWorkKeepsItsOwnSignature(t *testing.T) {
	g := newGuild(t, nil)
	ana, ben := g.member(anaName), must(g.tryJoin(g.invite("Ben <ben@example.org>")))
	mallory := g.member(malloryName)
	stick := filepath.Join(t.TempDir(), "stick")
	for _, l := range []laptop{ana, ben, mallory} {
		l.addRemote("stick", stick)
	}
	ana.syncWith("stick")
	ben.commit(note("first of Ben"))
	ben.syncWith("stick")
	ana.commit(note("of Ana"))
	ana.syncWith("stick")
	ana.lands("")
	g.carla.lands("")
	g.carla.wantAnswer("SELECT state FROM trail_members WHERE name = 'Ben'", "active")

	// Ana builds on what was forged in her name, and her signature must not come to cover that.
	mallory.syncWith("stick")
	mallory.db.Author = anaName
	mallory.commit(note("forged"))
	mallory.db.Author = malloryName
	mallory.syncWith("stick")
	ana.syncWith("stick")
	check(ana.db.RemoveRemote("stick"))
	ana.waits(note("on top"), "from the laptop of mal@example.org")
	g.carla.lands("")
	g.carla.wantAnswer("SELECT count(*) FROM notes WHERE k = 'forged'", "0")
}

func TestARevocationDoesNotWaitWithForgedWorkFromAStick(t *testing.T) {
	for _, sharedAtOnce := range []bool{true, false} {
		g := newGuild(t, nil)
		ana, mallory := g.member(anaName), g.member(malloryName)
		g.member("Ben <ben@example.org>")
		g.carla.lands("")
		stick := filepath.Join(t.TempDir(), "stick")
		g.carla.addRemote("stick", stick)
		mallory.addRemote("stick", stick)
		g.carla.syncWith("stick")
		mallory.db.Author = anaName
		mallory.commit(note("forged"))
		mallory.syncWith("stick")
		report := must(g.carla.db.Sync(t.Context(), tabletrail.SyncOptions{Remote: "stick"}))
		if notes := fmt.Sprint(report.Notes); !strings.Contains(notes, "from the laptop of mal@example.org") {
			t.Errorf("notes %s", notes)
		}
		check(g.carla.db.RemoveRemote("stick"))
		g.carla.commit(note("honest"))
		g.carla.exec(note("uncommitted"))
		must(g.carla.db.Revoke(t.Context(), "mal@example.org", ""))
		must(g.carla.db.Revoke(t.Context(), "ben@example.org", ""))
		ana.lands(note("meanwhile"))
		if sharedAtOnce {
			g.carla.share()
			ana.lands("")
			ana.wantAnswer("SELECT count(*) FROM trail_members WHERE state = 'revoked'", "2")
		}
		g.carla.wantAnswer("SELECT count(*) FROM notes WHERE k IN ('honest', 'uncommitted')", "2")
		branch := g.carla.waits("", "from the laptop of mal@example.org")
		if why := must(g.carla.db.Waiting(tabletrail.ReviewOptions{}))[0].Why; len(why) != 1 {
			t.Errorf("it waits since it %q", why)
		}
		must(g.carla.db.Reject(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}, "forged"))
		for _, l := range []laptop{g.carla, ana} {
			l.lands("")
			l.wantAnswer("SELECT count(*) FROM trail_members WHERE state = 'revoked'", "2")
			l.wantAnswer("SELECT count(*) FROM notes WHERE k = 'forged'", "0")
			l.wantNoWarningsAtAll()
		}
	}
}

func TestARevocationLandsWithoutTheCuratorsOtherWork(t *testing.T) {
	g := newGuild(t, nil)
	ana, mallory := g.member(anaName), g.member(malloryName)
	g.carla.lands("")
	g.carla.commit(note("draft"))
	must(g.carla.db.Revoke(t.Context(), "mal@example.org", ""))
	g.carla.share()
	mallory.waits(note("late"), "revoked")
	ana.lands("")
	ana.wantAnswer("SELECT count(*) FROM notes WHERE k = 'draft'", "0")
	g.carla.lands("")
	ana.lands("")
	ana.wantAnswer("SELECT count(*) FROM notes WHERE k = 'draft'", "1")
	if warnings := must(ana.db.VerifyNames(t.Context(), true)); len(warnings) > 0 {
		t.Error(warnings)
	}
}

func TestARevocationBesideOtherWorkLocksNobodyOut(t *testing.T) {
	g := newGuild(t, map[string]string{"curators": "carla@example.org, ana@example.org"})
	g.member(anaName)
	g.carla.lands("")
	check(g.carla.db.SetRule(t.Context(), "curators", "carla@example.org"))
	g.carla.commit(note("alone"))
	if _, err := g.carla.db.Revoke(t.Context(), "carla@example.org", ""); !errors.Is(err, tabletrail.ErrLockedOut) {
		t.Errorf("got %v", err)
	}
}

func TestMainsMembersDecideOnOtherBranches(t *testing.T) {
	g := newGuild(t, nil)
	ana, ben := g.member(anaName), g.member("Ben <ben@example.org>")
	ana.lands("")
	for _, l := range []laptop{ana, ben} {
		check(l.db.Switch(t.Context(), "trial", true))
		l.lands("")
	}
	g.carla.lands("")
	must(g.carla.db.Revoke(t.Context(), "ana@example.org", ""))
	g.carla.share()
	ana.isRefused(note("a"), "revoked")
	g.member("Cy <cy@example.org>")
	must(ben.db.Pull(t.Context(), "", "main"))
	ben.lands(note("b"))
}

func TestACommitFromAnotherSurveyWaits(t *testing.T) {
	g := newGuild(t, nil)
	ana, mallory := g.member(anaName), g.member(malloryName)
	lakes := filepath.Join(t.TempDir(), "lakes")
	on(t, ana.settings, func() {
		t.Setenv("TABLETRAIL_AUTHOR", anaName)
		other := must(tabletrail.Init(t.Context(), t.TempDir()))
		defer other.Close()
		check(other.AddRemote(t.Context(), "origin", lakes, ""))
		laptop{person: person{t, other}}.lands("CREATE TABLE lakes (k TEXT PRIMARY KEY)")
		t.Setenv("TABLETRAIL_AUTHOR", "")
	})
	mallory.addRemote("lakes", lakes)
	must(mallory.db.Pull(t.Context(), "lakes", "main"))
	check(mallory.db.RemoveRemote("lakes"))
	mallory.waits("", "the history of another survey")
}

func TestNamesAreTrustedUntilACuratorSaysSo(t *testing.T) {
	g := newGuild(t, map[string]string{"names": "trusted", "curators": "carla@example.org,dev@example.org"})
	ana := g.stranger(anaName)
	dev := g.stranger("Dev <dev@example.org>")
	late := g.stranger("Late <late@example.org>")
	ana.lands(note("a"))
	dev.lands("UPDATE sites SET v = 'Exe'")
	inv := g.invite("Ben <ben@example.org>")
	ben := must(g.tryJoin(inv))
	ben.lands(note("b"))
	must(g.tryJoin(inv)).lands(note("a script that uses one invitation everywhere"))

	g.carla.lands("")
	check(g.carla.db.SetRule(t.Context(), "names", "proved"))
	g.carla.lands("")
	ana.lands(note("her one laptop was admitted"))
	ben.lands(note("and so was his"))
	dev.waits(note("that of a curator must be confirmed"), "not admitted")
	late.waits(note("late"), "not admitted")

	g.carla.lands("")
	_, err := g.carla.db.Admit(t.Context(), "dev@example.org", "")
	wantError(t, err, "is a curator")
	must(g.carla.db.Admit(t.Context(), "dev@example.org", must(dev.db.LaptopKey())[:16]))
	if admitted := must(g.carla.db.AdmitAll(t.Context())); !slices.Equal(admitted, []string{"late@example.org"}) {
		t.Errorf("admitted %v", admitted)
	}
	g.carla.share()
	dev.lands("")
	late.lands("")
	late.wantNoWarningsAtAll()
}

func TestRevokingIsRefusedWhileItWouldStopNobody(t *testing.T) {
	g := newGuild(t, map[string]string{"names": "trusted"})
	g.member(anaName)
	g.carla.lands("")
	_, err := g.carla.db.Revoke(t.Context(), "ana@example.org", "")
	wantError(t, err, "would stop nobody")
}

func TestALookAlikeOfANameWaits(t *testing.T) {
	g := newGuild(t, nil)
	for i, name := range []string{"C\u0430rla Curator", "Carla Curat\u03bfr", "\uff23arla Curator", "Carla Cura\u0301tor"} {
		mallory := g.member(fmt.Sprintf("Mal%d <%[1]d@example.org>", i))
		mallory.db.Author = fmt.Sprintf("%s <%d@example.org>", name, i)
		mallory.waits(note(name), "which is not theirs")
	}
	ivan := g.member("Ivan <ivan@example.org>")
	ivan.db.Author = "Иван (Ivan) <ivan@example.org>"
	ivan.lands(note("own"))
}

func TestNoSlipLocksASurveyOut(t *testing.T) {
	g := newGuild(t, nil)
	g.member(anaName)
	_, revoking := g.carla.db.Revoke(t.Context(), "carla@example.org", "")
	mistyping := g.carla.db.SetRule(t.Context(), "curators", "carla@exmaple.org")
	g.carla.exec("DELETE FROM trail_keys")
	_, deleting := g.carla.db.Commit(t.Context(), "Oops")
	for _, err := range []error{revoking, mistyping, deleting} {
		if !errors.Is(err, tabletrail.ErrLockedOut) {
			t.Error(err)
		}
	}
	_, err := g.carla.db.Exec(t.Context(), "DROP TABLE trail_keys")
	wantError(t, err, "can't be altered or dropped")
}

func TestASpareInvitationIsTheQuietWayBack(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	found := must(g.tryJoin(g.invite(carlaName)))
	must(found.db.Revoke(t.Context(), "carla@example.org", must(g.carla.db.LaptopKey())))
	found.share()
	found.lands("UPDATE sites SET v = 'Exe'")
	g.carla.waits(note("thief"), "revoked")
	ana.lands("")
}

func TestALaptopWithoutASettingsFolderIsWarned(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	blocked := filepath.Join(t.TempDir(), "file")
	check(os.WriteFile(blocked, nil, 0o600))
	on(t, blocked, func() {
		keyless := laptop{person: person{t, copyOf(t, ana.db)}}
		keyless.exec(note("a"))
		if done := must(keyless.db.Commit(t.Context(), "Work")); !strings.Contains(fmt.Sprint(done.WouldBeHeld), "no key of theirs signed") {
			t.Errorf("would be held: %v", done.WouldBeHeld)
		}
	})
}

func TestProgramsThatStartAtOnceShareOneKey(t *testing.T) {
	keys := make([]string, 16)
	on(t, t.TempDir(), func() {
		var wg sync.WaitGroup
		for i := range keys {
			wg.Go(func() { keys[i] = string(must(members.UsersKey())) })
		}
		wg.Wait()
	})
	if len(slices.Compact(keys)) != 1 {
		t.Error("they made several")
	}
}

func TestDamagedSignaturesComeBackFromTheHost(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	reader := g.stranger("Reader")
	must(reader.db.Clean(t.Context())) // which moves the chunks from the journal to a pack
	dir := reader.db.Dir()
	var damaged laptop
	on(t, reader.settings, func() {
		copied := filepath.Join(t.TempDir(), "copy")
		check(os.CopyFS(copied, os.DirFS(dir)))
		key := must(hex.DecodeString(must(g.carla.db.LaptopKey()))) // as only a signature has it
		for _, path := range filesWith(copied, string(key)) {
			check(os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), key, make([]byte, len(key))), 0o600))
		}
		if v := must(tabletrail.Repair(t.Context(), copied, tabletrail.RepairOptions{})); len(v.Damage) > 0 || len(v.Reset) == 0 {
			t.Fatalf("%+v", v)
		}
		damaged = laptop{person: person{t, must(tabletrail.Open(copied))}}
	})
	defer damaged.db.Close()
	ana.lands(note("a"))
	damaged.lands("")
	damaged.wantNoWarningsAtAll()
	if marked := damaged.unproved(); len(marked) > 0 {
		t.Errorf("the log marks %v", marked)
	}
}

func TestWhatIsPutBackAfterARestoreKeepsItsSignatures(t *testing.T) {
	g := newGuild(t, nil)
	ana, ben := g.member(anaName), g.member("Ben <ben@example.org>")
	restore := func(lost func()) {
		backup := filepath.Join(t.TempDir(), "backup")
		check(os.CopyFS(backup, os.DirFS(g.host)))
		lost()
		check(os.RemoveAll(g.host))
		check(os.Rename(backup, g.host))
		must(ben.db.RecoverRemote(t.Context(), ""))
	}
	restore(func() {
		ana.lands(note("a"))
		ben.lands(note("b"))
	})
	ben.lands("")
	ana.lands("")
	g.carla.lands("")
	g.carla.wantAnswer("SELECT count(*) FROM notes", "5")

	absent := g.member("Di <di@example.org>")
	var cy laptop
	restore(func() {
		cy = g.member("Cy <cy@example.org>")
		ana.lands("UPDATE notes SET v = 'ana' WHERE k = 'n'")
		ben.send("UPDATE notes SET v = 'ben' WHERE k = 'n';" + note("beside a clash"))
		g.carla.lands("")
		must(g.carla.db.Revoke(t.Context(), "ana@example.org", ""))
		g.carla.share()
		ben.send("")
	})
	absent.lands(note("before the rest is put back"))
	if report := ben.send(""); report.ReviewBranch != "review/main.lost" {
		t.Fatalf("the lost main has a revocation, and its outcome is %s", report.Outcome)
	}
	g.carla.send("")
	must(g.carla.db.Review(t.Context(), tabletrail.ReviewOptions{Branches: []string{"review/main.lost"}, Accept: true}))
	g.carla.lands("")
	ben.lands("")
	cy.lands(note("c"))
	g.carla.lands("")
	g.carla.wantAnswer("SELECT count(*) || ' ' || (SELECT count(*) FROM trail_held) FROM notes", "10 1")
	ana.waits(note("revoked"), "revoked")
	g.stranger("Reader").wantNoWarningsAtAll()
}

func TestSomebodyWhoWorksOnlyOnAnotherBranchJoinsThere(t *testing.T) {
	g := newGuild(t, nil)
	ana := must(g.tryJoin(g.invite(anaName)))
	check(ana.db.Switch(t.Context(), "north", true))
	for _, key := range []string{"first", "second"} {
		ana.exec(note(key))
		if held := must(ana.db.Commit(t.Context(), "Work")).WouldBeHeld; len(held) > 0 {
			t.Errorf("the %s commit would be held, since it %v", key, held)
		}
		ana.lands("")
	}
	must(g.carla.db.Revoke(t.Context(), "ana@example.org", ""))
	g.carla.share()
	ana.isRefused(note("third"), "ana@example.org")
}

func TestForgedWorkThatMainRejectedGoesToNoOtherBranch(t *testing.T) {
	g := newGuild(t, nil)
	mallory := g.member(malloryName)
	check(mallory.db.Switch(t.Context(), "north", true))
	mallory.lands(note("north"))
	check(mallory.db.Switch(t.Context(), "main", false))
	mallory.db.Author = carlaName
	mallory.exec("UPDATE sites SET v = 'Exe'")
	work := must(mallory.db.Commit(t.Context(), "Work")).Commit
	branch := mallory.send("").ReviewBranch
	must(g.carla.db.Reject(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}, "No"))

	mallory.db.Author = malloryName
	must(mallory.db.Fetch(t.Context(), ""))
	check(mallory.db.Switch(t.Context(), "north", false))
	must(mallory.db.Merge(t.Context(), "", work))
	mallory.isRefused("", "carla@example.org")
}

func TestRejectingSomebodysFirstSyncDoesNotShutThemOut(t *testing.T) {
	g := newGuild(t, map[string]string{"hold": "backlog"})
	ana := must(g.tryJoin(g.invite(anaName)))
	branch := ana.waits("UPDATE sites SET v = 'Exe'", "locked")
	must(g.carla.db.Reject(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}, "No"))
	ana.lands(note("before she has heard"))
	ana.lands(note("afterwards"))
	g.carla.lands("")
	g.carla.wantNoWarningsAtAll()
	g.carla.wantAnswer("SELECT state || (SELECT count(*) FROM notes) FROM trail_members WHERE email LIKE 'ana%'", "active3")
}

func TestWhatIsPutBackMayHaveAllOfAMembersTime(t *testing.T) {
	g := newGuild(t, nil)
	ana := g.member(anaName)
	backup := filepath.Join(t.TempDir(), "backup")
	check(os.CopyFS(backup, os.DirFS(g.host)))
	g.carla.lands("")
	g.member(malloryName)
	g.carla.lands("")
	must(g.carla.db.Revoke(t.Context(), "mal@example.org", ""))
	g.carla.share()
	check(errors.Join(os.RemoveAll(g.host), os.CopyFS(g.host, os.DirFS(backup))))
	must(g.carla.db.RecoverRemote(t.Context(), ""))
	g.carla.lands("")
	ana.lands("")
	ana.wantNoWarningsAtAll()
	ana.wantAnswer("SELECT count(*) FROM notes", "3")
}
