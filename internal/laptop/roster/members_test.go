package roster_test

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
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/members"
)

// isRefused syncs a side branch after a script, which the rule of names must refuse.
func isRefused(l apitest.Laptop, script, why string) {
	l.Helper()
	if script != "" {
		l.Exec(script)
	}
	if _, err := l.DB.Sync(l.Context(), tabletrail.SyncOptions{Message: "Work"}); !errors.Is(err, tabletrail.ErrNotCurator) || !strings.Contains(err.Error(), why) {
		l.Fatalf("the sync gave %v, want a refusal with %q", err, why)
	}
}

const roll = "SELECT group_concat(email || ' ' || role || ' ' || state || ' ' || (last_sync IS NOT NULL) || ' ' || coalesce(version, '-') || ' ' || held_rows, ', ') FROM trail_members"

func TestAnInvitationAdmitsItsPersonOnJoining(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	inv := g.Invite(apitest.AnaName)
	ana := must.Get(g.TryJoin(inv))
	manifest := must.Get(os.ReadFile(filepath.Join(g.Host, "manifest")))
	ana.Lands("")
	if !slices.Equal(manifest, must.Get(os.ReadFile(filepath.Join(g.Host, "manifest")))) {
		t.Error("reading wrote to the host")
	}
	v := tabletrail.Version
	g.Carla.WantAnswer(roll, "ana@example.org member invited 0 - 0, carla@example.org curator active 1 "+v+" 0")
	g.Carla.Lands("")
	g.Carla.WantAnswer("SELECT state FROM trail_members WHERE email = 'ana@example.org'", "active")

	if report := ana.Send(apitest.Note("a")); report.Outcome != tabletrail.Landed || report.RowsSent != 1 {
		t.Errorf("outcome %s, %d rows sent", report.Outcome, report.RowsSent)
	}
	ana.Send("UPDATE sites SET v = 'Exe'")
	g.Carla.Lands("")
	g.Carla.WantAnswer(roll, "ana@example.org member active 1 "+v+" 1, carla@example.org curator active 1 "+v+" 0")
	if marked := g.Carla.Unproved(); len(marked) > 0 {
		t.Errorf("the log marks %v", marked)
	}
	g.Stranger("Reader").WantNoWarningsAtAll()
}

func TestInvitingLeavesUncommittedChangesAlone(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	g.Carla.Exec(apitest.Note("half typed"))
	ana := g.Member(apitest.AnaName)
	ana.WantAnswer("SELECT count(*) FROM notes WHERE k = 'half typed'", "0")
	g.Carla.Lands("")
	g.Carla.WantAnswer("SELECT count(*) FROM notes", "3")
}

func TestAnInviteeMayBeQuickerThanTheCurator(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := must.Get(g.TryJoin(must.Get(g.Carla.DB.Invite(t.Context(), tabletrail.InviteOptions{Person: apitest.AnaName}))))
	ana.Lands(apitest.Note("before names are proved"))
	ben := must.Get(g.TryJoin(must.Get(g.Carla.DB.Invite(t.Context(), tabletrail.InviteOptions{Person: "Ben"}))))
	g.Carla.Lands("")
	ana.Lands(apitest.Note("after"))
	ben.Lands(apitest.Note("with no address"))

	cy := must.Get(g.TryJoin(must.Get(g.Carla.DB.Invite(t.Context(), tabletrail.InviteOptions{Person: "Cy <cy@example.org>"}))))
	cy.Waits(apitest.Note("too early"), "lists no such invitation")
	g.Carla.Lands("")
	cy.Lands("")
	cy.WantAnswer("SELECT count(*) FROM notes", "5")
	cy.WantNoWarningsAtAll()
}

func TestABorrowedNameWaits(t *testing.T) {
	for borrowed, why := range map[string]string{
		apitest.CarlaName:                         "from the laptop of mal@example.org",
		"x <CARLA@example.org>":                   "from the laptop of mal@example.org",
		apitest.AnaName:                           "from the laptop of mal@example.org",
		"New <new@example.org>":                   "from the laptop of mal@example.org",
		"carla  curator. <mal@example.org>":       "which is not theirs",
		"Curator, Carla <mal@example.org>":        "which is not theirs",
		"Carla Curator (via M) <mal@example.org>": "which is not theirs",
		"Carla; Mal <mal@example.org>":            "which is not theirs",
		"<carla@example.org> <mal@example.org>":   "which is not theirs",
	} {
		t.Run(borrowed, func(t *testing.T) {
			long.Sample(t)
			g := apitest.NewGuild(t, nil)
			g.Member(apitest.AnaName)
			mallory := g.Member(apitest.MalloryName)
			mallory.DB.Author = borrowed
			mallory.Commit("UPDATE sites SET v = 'Exe'")
			mallory.DB.Author = "Mallory L. <mal@example.org>"
			mallory.Commit(apitest.Note("under her own name"))
			if _, err := mallory.DB.Push(t.Context(), "", ""); !errors.Is(err, tabletrail.ErrNotCurator) {
				t.Errorf("push: %v", err)
			}
			branch := mallory.Waits("", why)
			must.Get(g.Carla.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
			g.Carla.Lands("")
			g.Carla.WantAnswer("SELECT v || (SELECT count(*) FROM notes) FROM sites", "Avon3")

			must.Get(g.Carla.DB.Reject(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}, "Not yours"))
			mallory.Lands(apitest.Note("honest again"))
			mallory.WantAnswer("SELECT v || (SELECT count(*) FROM notes) FROM sites", "Avon4")
			mallory.WantNoWarningsAtAll()
		})
	}
}

func TestABorrowedAddressGivesNoCuratorsPowers(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	mallory := g.Member(apitest.MalloryName)
	branch := mallory.Send("UPDATE sites SET v = 'Exe'").ReviewBranch
	for _, author := range []string{apitest.MalloryName, apitest.CarlaName} {
		mallory.DB.Author = author
		_, reviewing := mallory.DB.Review(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}, Accept: true})
		_, inviting := mallory.DB.Invite(t.Context(), tabletrail.InviteOptions{Person: apitest.CarlaName})
		_, revoking := mallory.DB.Revoke(t.Context(), "mal@example.org", "")
		_, admitting := mallory.DB.Admit(t.Context(), "carla@example.org", must.Get(mallory.DB.LaptopKey()))
		for _, err := range []error{reviewing, inviting, revoking, admitting, mallory.DB.Reclaim(t.Context())} {
			if !errors.Is(err, tabletrail.ErrNotCurator) {
				t.Errorf("as %s: %v", author, err)
			}
		}
	}
	mallory.DB.Author = apitest.MalloryName
	report := mallory.Send("UPDATE trail_keys SET email = 'carla@example.org' WHERE kind = 'joined'; DELETE FROM trail_rules WHERE name = 'names'")
	if report.Outcome != tabletrail.InReview {
		t.Errorf("outcome %s", report.Outcome)
	}
	g.Carla.Lands("")
	g.Carla.WantAnswer("SELECT count(*) || (SELECT value FROM trail_rules WHERE name = 'names') FROM trail_keys WHERE email = 'carla@example.org'", "1proved")
}

func TestAcceptedWorkStaysMarked(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	branch := g.Stranger(apitest.AnaName).Waits(apitest.Note("by a stranger"), "which is not admitted")
	must.Get(g.Carla.DB.Review(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}, Accept: true}))
	g.Carla.Lands("")
	ana.Lands("")
	cells := must.Get(must.Get(ana.DB.State()).Blame(t.Context(), "", "notes", "by a stranger"))
	if marked := ana.Unproved(); !slices.Equal(marked, []string{apitest.AnaName}) || !cells[0].Commit.Unproved {
		t.Errorf("the log marks %v, and blame gives %v", marked, cells[0].Commit)
	}
	ana.WantNoWarningsAtAll()
}

func TestARevokedLaptopWaitsWheneverItSigned(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana, ben := g.Member(apitest.AnaName), g.Member("Ben <ben@example.org>")
	spare := g.Invite(apitest.AnaName)
	ana.Lands(apitest.Note("in good time"))
	ana.Commit(apitest.Note("signed before"))
	g.Carla.Lands("")
	must.Get(g.Carla.DB.Revoke(t.Context(), "Ana@example.org", ""))
	g.Carla.Share()
	ana.Waits("", "from a laptop that is revoked")
	if _, err := g.TryJoin(spare); !errors.Is(err, tabletrail.ErrRevokedInvitation) {
		t.Error(err)
	}
	ben.Lands(apitest.Note("nobody else is disturbed"))
	ben.WantAnswer("SELECT state || held_rows FROM trail_members WHERE name = 'Ana Silva'", "revoked1")

	must.Get(g.Carla.DB.Admit(t.Context(), "ana@example.org", ""))
	g.Carla.Share()
	ana.Lands("")
	ana.WantAnswer("SELECT count(*) FROM notes", "6")
	ana.WantNoWarningsAtAll()
}

func TestRevokingMeetsAJoinThatItHasNotSeen(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	must.Get(g.Carla.DB.Revoke(t.Context(), "ana@example.org", ""))
	g.Carla.Share()
	ana.Waits(apitest.Note("a"), "revoked")
	apitest.On(t, ana.Settings, func() { must.Do(ana.DB.Accept(t.Context(), g.Invite(apitest.AnaName))) })
	must.Get(ana.DB.Pull(t.Context(), "", ""))
	ana.Lands("")
}

func TestOneLaptopIsRevokedAndAnotherGoesOn(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	stolen := g.Member(apitest.AnaName)
	second := must.Get(g.TryJoin(g.Invite(apitest.AnaName)))
	second.Lands(apitest.Note("second"))
	g.Carla.Lands("")
	must.Get(g.Carla.DB.Revoke(t.Context(), "ana@example.org", must.Get(stolen.DB.LaptopKey())[:16]))
	g.Carla.Share()
	stolen.Waits(apitest.Note("thief"), "revoked")
	second.Lands(apitest.Note("goes on"))
}

func TestAnInvitationWorksOnce(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	inv := g.Invite(apitest.AnaName)
	ana, thief := g.JoinUnlisted(inv), g.JoinUnlisted(inv)
	thief.Commit(apitest.Note("thief"))
	ana.Lands(apitest.Note("ana"))
	thief.Waits("", "another laptop has used the invitation")
	if _, err := g.TryJoin(inv); !errors.Is(err, tabletrail.ErrUsedInvitation) {
		t.Error(err)
	}
	apitest.On(t, ana.Settings, func() {
		again := must.Get(tabletrail.Join(t.Context(), inv, t.TempDir(), tabletrail.JoinOptions{}))
		defer again.Close()
		apitest.Laptop{Person: apitest.Person{T: t, DB: again}}.Lands(apitest.Note("a second folder on the same laptop"))
	})

	inv = g.Invite(apitest.MalloryName)
	inv.Name = "Carla Curator"
	must.Get(g.TryJoin(inv)).Waits(apitest.Note("name"), "no such invitation")
	inv.Email = "carla@example.org"
	must.Get(g.TryJoin(inv)).Waits(apitest.Note("address"), "no such invitation")
}

func TestASyncWithNoWorkUsesAnInvitationUp(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	inv := g.Invite(apitest.AnaName)
	g.JoinUnlisted(inv).Lands("")
	if _, err := g.TryJoin(inv); !errors.Is(err, tabletrail.ErrUsedInvitation) {
		t.Error(err)
	}
}

func TestOfManyWhoRaceWithOneInvitationOneLands(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	inv := g.Invite(apitest.AnaName)
	var racers []apitest.Laptop
	for i := range 6 {
		racers = append(racers, g.JoinUnlisted(inv))
		racers[i].Commit(apitest.Note(fmt.Sprint(i)))
	}
	var wg sync.WaitGroup
	for _, l := range racers {
		wg.Go(func() { l.Send("") })
	}
	wg.Wait()
	g.Carla.Lands("")
	g.Carla.WantAnswer("SELECT count(*) || ' ' || (SELECT count(*) FROM trail_keys WHERE kind = 'joined') FROM notes", "2 1")
	g.Carla.WantNoWarningsAtAll()
}

func TestHonestWorkNeverDrawsAWarning(t *testing.T) {
	long.Only(t)
	g := apitest.NewGuild(t, nil)
	var crew []apitest.Laptop
	for i := range 8 {
		crew = append(crew, must.Get(g.TryJoin(g.Invite(fmt.Sprintf("P%d <p%[1]d@example.org>", i)))))
	}
	for round := range 3 {
		var wg sync.WaitGroup
		for i, l := range crew {
			for n := range 1 + 35*(i/7) { // more than one signature covers
				l.Commit(apitest.Note(fmt.Sprint(round, i, n)))
			}
			if i%3 == 0 {
				l.Commit(fmt.Sprintf("UPDATE notes SET v = '%d %d' WHERE k = 'n'", round, i))
			}
			wg.Go(func() {
				if report := l.Send(""); report.WaitsWhole || len(report.Warnings) > 0 {
					t.Errorf("round %d: %v, %v", round, report.Held, report.Warnings)
				}
			})
		}
		wg.Wait()
	}
	if opened := must.Get(g.Carla.DB.Review(t.Context(), tabletrail.ReviewOptions{})); opened.Conflicts == 0 {
		t.Fatalf("nothing clashed: %v", opened.Notes)
	}
	for must.Get(g.Carla.DB.Status(t.Context())).Conflicts > 0 {
		g.Carla.Exec("UPDATE trail_conflicts SET take = 'theirs'")
	}
	g.Carla.Lands("")
	must.Get(g.Carla.DB.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
	seeded := must.Get(apitest.NewLaptop(t, func(dir string) (*tabletrail.DB, error) {
		return tabletrail.Clone(t.Context(), g.Host, dir, tabletrail.CloneOptions{Seed: crew[0].DB.Dir()})
	}))
	for _, l := range []apitest.Laptop{crew[1], g.Stranger("Reader"), seeded} {
		l.Lands("")
		l.WantNoWarningsAtAll()
		l.WantAnswer("SELECT count(*) || ' ' || (SELECT count(*) FROM trail_held) FROM notes", "130 0")
		if marked := l.Unproved(); len(marked) > 0 {
			t.Errorf("the log marks %v", marked)
		}
	}
}

func TestWorkThatGoesOnWithHeldRowsIsStillProved(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana, ben := g.Member(apitest.AnaName), g.Member("Ben <ben@example.org>")
	ben.Lands("UPDATE notes SET v = 'ben' WHERE k = 'n'")
	ana.Commit("UPDATE notes SET v = 'ana' WHERE k = 'n';" + apitest.Note("a"))
	unheard := apitest.Laptop{Person: apitest.Person{T: t, DB: nil}}
	apitest.On(t, ana.Settings, func() {
		unheard.DB = apitest.CopyOf(t, ana.DB)
		unheard.Commit("UPDATE notes SET v = 'ana again' WHERE k = 'n';" + apitest.Note("b"))
	})
	for _, l := range []apitest.Laptop{ana, unheard} {
		if report := l.Send(""); report.HeldRows != 1 || report.WaitsWhole || len(report.Warnings) > 0 {
			t.Fatalf("%v, %v", report.Held, report.Warnings)
		}
	}
	ben.Lands("")
	ben.WantNoWarningsAtAll()
}

func TestCarriedWorkKeepsItsOwnSignature(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana, ben := g.Member(apitest.AnaName), must.Get(g.TryJoin(g.Invite("Ben <ben@example.org>")))
	mallory := g.Member(apitest.MalloryName)
	stick := filepath.Join(t.TempDir(), "stick")
	for _, l := range []apitest.Laptop{ana, ben, mallory} {
		l.AddRemote("stick", stick)
	}
	ana.SyncWith("stick")
	ben.Commit(apitest.Note("first of Ben"))
	ben.SyncWith("stick")
	ana.Commit(apitest.Note("of Ana"))
	ana.SyncWith("stick")
	ana.Lands("")
	g.Carla.Lands("")
	g.Carla.WantAnswer("SELECT state FROM trail_members WHERE name = 'Ben'", "active")

	// Ana builds on what was forged in her name, and her signature must not come to cover that.
	mallory.SyncWith("stick")
	mallory.DB.Author = apitest.AnaName
	mallory.Commit(apitest.Note("forged"))
	mallory.DB.Author = apitest.MalloryName
	mallory.SyncWith("stick")
	ana.SyncWith("stick")
	must.Do(ana.DB.RemoveRemote("stick"))
	ana.Waits(apitest.Note("on top"), "from the laptop of mal@example.org")
	g.Carla.Lands("")
	g.Carla.WantAnswer("SELECT count(*) FROM notes WHERE k = 'forged'", "0")
}

func TestARevocationDoesNotWaitWithForgedWorkFromAStick(t *testing.T) {
	for _, sharedAtOnce := range []bool{true, false} {
		g := apitest.NewGuild(t, nil)
		ana, mallory := g.Member(apitest.AnaName), g.Member(apitest.MalloryName)
		g.Member("Ben <ben@example.org>")
		g.Carla.Lands("")
		stick := filepath.Join(t.TempDir(), "stick")
		g.Carla.AddRemote("stick", stick)
		mallory.AddRemote("stick", stick)
		g.Carla.SyncWith("stick")
		mallory.DB.Author = apitest.AnaName
		mallory.Commit(apitest.Note("forged"))
		mallory.SyncWith("stick")
		report := must.Get(g.Carla.DB.Sync(t.Context(), tabletrail.SyncOptions{Remote: "stick"}))
		if notes := fmt.Sprint(report.Notes); !strings.Contains(notes, "from the laptop of mal@example.org") {
			t.Errorf("notes %s", notes)
		}
		must.Do(g.Carla.DB.RemoveRemote("stick"))
		g.Carla.Commit(apitest.Note("honest"))
		g.Carla.Exec(apitest.Note("uncommitted"))
		must.Get(g.Carla.DB.Revoke(t.Context(), "mal@example.org", ""))
		must.Get(g.Carla.DB.Revoke(t.Context(), "ben@example.org", ""))
		ana.Lands(apitest.Note("meanwhile"))
		if sharedAtOnce {
			g.Carla.Share()
			ana.Lands("")
			ana.WantAnswer("SELECT count(*) FROM trail_members WHERE state = 'revoked'", "2")
		}
		g.Carla.WantAnswer("SELECT count(*) FROM notes WHERE k IN ('honest', 'uncommitted')", "2")
		branch := g.Carla.Waits("", "from the laptop of mal@example.org")
		if why := must.Get(g.Carla.DB.Waiting(tabletrail.ReviewOptions{}))[0].Why; len(why) != 1 {
			t.Errorf("it waits since it %q", why)
		}
		must.Get(g.Carla.DB.Reject(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}, "forged"))
		for _, l := range []apitest.Laptop{g.Carla, ana} {
			l.Lands("")
			l.WantAnswer("SELECT count(*) FROM trail_members WHERE state = 'revoked'", "2")
			l.WantAnswer("SELECT count(*) FROM notes WHERE k = 'forged'", "0")
			l.WantNoWarningsAtAll()
		}
	}
}

func TestARevocationLandsWithoutTheCuratorsOtherWork(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana, mallory := g.Member(apitest.AnaName), g.Member(apitest.MalloryName)
	g.Carla.Lands("")
	g.Carla.Commit(apitest.Note("draft"))
	must.Get(g.Carla.DB.Revoke(t.Context(), "mal@example.org", ""))
	g.Carla.Share()
	mallory.Waits(apitest.Note("late"), "revoked")
	ana.Lands("")
	ana.WantAnswer("SELECT count(*) FROM notes WHERE k = 'draft'", "0")
	g.Carla.Lands("")
	ana.Lands("")
	ana.WantAnswer("SELECT count(*) FROM notes WHERE k = 'draft'", "1")
	if warnings := must.Get(ana.DB.VerifyNames(t.Context(), true)); len(warnings) > 0 {
		t.Error(warnings)
	}
}

func TestARevocationBesideOtherWorkLocksNobodyOut(t *testing.T) {
	g := apitest.NewGuild(t, map[string]string{"curators": "carla@example.org, ana@example.org"})
	g.Member(apitest.AnaName)
	g.Carla.Lands("")
	must.Do(g.Carla.DB.SetRule(t.Context(), "curators", "carla@example.org"))
	g.Carla.Commit(apitest.Note("alone"))
	if _, err := g.Carla.DB.Revoke(t.Context(), "carla@example.org", ""); !errors.Is(err, tabletrail.ErrLockedOut) {
		t.Errorf("got %v", err)
	}
}

func TestMainsMembersDecideOnOtherBranches(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana, ben := g.Member(apitest.AnaName), g.Member("Ben <ben@example.org>")
	ana.Lands("")
	for _, l := range []apitest.Laptop{ana, ben} {
		must.Do(l.DB.Switch(t.Context(), "trial", true))
		l.Lands("")
	}
	g.Carla.Lands("")
	must.Get(g.Carla.DB.Revoke(t.Context(), "ana@example.org", ""))
	g.Carla.Share()
	isRefused(ana, apitest.Note("a"), "revoked")
	g.Member("Cy <cy@example.org>")
	must.Get(ben.DB.Pull(t.Context(), "", "main"))
	ben.Lands(apitest.Note("b"))
}

func TestACommitFromAnotherSurveyWaits(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana, mallory := g.Member(apitest.AnaName), g.Member(apitest.MalloryName)
	lakes := filepath.Join(t.TempDir(), "lakes")
	apitest.On(t, ana.Settings, func() {
		t.Setenv("TABLETRAIL_AUTHOR", apitest.AnaName)
		other := must.Get(tabletrail.Init(t.Context(), t.TempDir()))
		defer other.Close()
		must.Do(other.AddRemote(t.Context(), "origin", lakes, ""))
		apitest.Laptop{Person: apitest.Person{T: t, DB: other}}.Lands("CREATE TABLE lakes (k TEXT PRIMARY KEY)")
		t.Setenv("TABLETRAIL_AUTHOR", "")
	})
	mallory.AddRemote("lakes", lakes)
	must.Get(mallory.DB.Pull(t.Context(), "lakes", "main"))
	must.Do(mallory.DB.RemoveRemote("lakes"))
	mallory.Waits("", "the history of another survey")
}

func TestNamesAreTrustedUntilACuratorSaysSo(t *testing.T) {
	g := apitest.NewGuild(t, map[string]string{"names": "trusted", "curators": "carla@example.org,dev@example.org"})
	ana := g.Stranger(apitest.AnaName)
	dev := g.Stranger("Dev <dev@example.org>")
	late := g.Stranger("Late <late@example.org>")
	ana.Lands(apitest.Note("a"))
	dev.Lands("UPDATE sites SET v = 'Exe'")
	inv := g.Invite("Ben <ben@example.org>")
	ben := must.Get(g.TryJoin(inv))
	ben.Lands(apitest.Note("b"))
	must.Get(g.TryJoin(inv)).Lands(apitest.Note("a script that uses one invitation everywhere"))

	g.Carla.Lands("")
	must.Do(g.Carla.DB.SetRule(t.Context(), "names", "proved"))
	g.Carla.Lands("")
	ana.Waits(apitest.Note("anybody could have used her name"), "not admitted")
	ben.Lands(apitest.Note("his invitation vouches for him"))
	dev.Waits(apitest.Note("that of a curator must be confirmed"), "not admitted")
	late.Waits(apitest.Note("late"), "not admitted")

	g.Carla.Lands("")
	_, err := g.Carla.DB.Admit(t.Context(), "dev@example.org", "")
	apitest.WantError(t, err, "is a curator")
	must.Get(g.Carla.DB.Admit(t.Context(), "dev@example.org", must.Get(dev.DB.LaptopKey())[:16]))
	if admitted := must.Get(g.Carla.DB.AdmitAll(t.Context())); !slices.Equal(admitted, []string{"ana@example.org", "late@example.org"}) {
		t.Errorf("admitted %v", admitted)
	}
	g.Carla.Share()
	ana.Lands("")
	dev.Lands("")
	late.Lands("")
	late.WantAnswer("SELECT count(*) FROM notes", "8")
	late.WantNoWarningsAtAll()
}

func TestRevokingIsRefusedWhileItWouldStopNobody(t *testing.T) {
	g := apitest.NewGuild(t, map[string]string{"names": "trusted"})
	g.Member(apitest.AnaName)
	g.Carla.Lands("")
	_, err := g.Carla.DB.Revoke(t.Context(), "ana@example.org", "")
	apitest.WantError(t, err, "would stop nobody")
}

func TestALookAlikeOfANameWaits(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	for i, name := range []string{"C\u0430rla Curator", "Carla Curat\u03bfr", "\uff23arla Curator", "Carla Cura\u0301tor"} {
		mallory := g.Member(fmt.Sprintf("Mal%d <%[1]d@example.org>", i))
		mallory.DB.Author = fmt.Sprintf("%s <%d@example.org>", name, i)
		mallory.Waits(apitest.Note(name), "which is not theirs")
	}
	ivan := g.Member("Ivan <ivan@example.org>")
	ivan.DB.Author = "Иван (Ivan) <ivan@example.org>"
	ivan.Lands(apitest.Note("own"))
}

func TestNoSlipLocksASurveyOut(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	g.Member(apitest.AnaName)
	_, revoking := g.Carla.DB.Revoke(t.Context(), "carla@example.org", "")
	mistyping := g.Carla.DB.SetRule(t.Context(), "curators", "carla@exmaple.org")
	g.Carla.Exec("DELETE FROM trail_keys")
	_, deleting := g.Carla.DB.Commit(t.Context(), "Oops")
	for _, err := range []error{revoking, mistyping, deleting} {
		if !errors.Is(err, tabletrail.ErrLockedOut) {
			t.Error(err)
		}
	}
	_, err := g.Carla.DB.Exec(t.Context(), "DROP TABLE trail_keys")
	apitest.WantError(t, err, "can't be altered or dropped")
}

func TestASpareInvitationIsTheQuietWayBack(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	found := must.Get(g.TryJoin(g.Invite(apitest.CarlaName)))
	must.Get(found.DB.Revoke(t.Context(), "carla@example.org", must.Get(g.Carla.DB.LaptopKey())))
	found.Share()
	found.Lands("UPDATE sites SET v = 'Exe'")
	g.Carla.Waits(apitest.Note("thief"), "revoked")
	ana.Lands("")
}

func TestALaptopWithoutASettingsFolderIsWarned(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	blocked := filepath.Join(t.TempDir(), "file")
	must.Do(os.WriteFile(blocked, nil, 0o600))
	apitest.On(t, blocked, func() {
		keyless := apitest.Laptop{Person: apitest.Person{T: t, DB: apitest.CopyOf(t, ana.DB)}}
		keyless.Exec(apitest.Note("a"))
		if done := must.Get(keyless.DB.Commit(t.Context(), "Work")); !strings.Contains(fmt.Sprint(done.WouldBeHeld), "no key of theirs signed") {
			t.Errorf("would be held: %v", done.WouldBeHeld)
		}
	})
}

func TestProgramsThatStartAtOnceShareOneKey(t *testing.T) {
	keys := make([]string, 16)
	apitest.On(t, t.TempDir(), func() {
		var wg sync.WaitGroup
		for i := range keys {
			wg.Go(func() { keys[i] = string(must.Get(members.UsersKey())) })
		}
		wg.Wait()
	})
	if len(slices.Compact(keys)) != 1 {
		t.Error("they made several")
	}
}

func TestDamagedSignaturesComeBackFromTheHost(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	reader := g.Stranger("Reader")
	must.Get(reader.DB.Clean(t.Context())) // which moves the chunks from the journal to a pack
	dir := reader.DB.Dir()
	var damaged apitest.Laptop
	apitest.On(t, reader.Settings, func() {
		copied := filepath.Join(t.TempDir(), "copy")
		must.Do(os.CopyFS(copied, os.DirFS(dir)))
		key := must.Get(hex.DecodeString(must.Get(g.Carla.DB.LaptopKey()))) // as only a signature has it
		for _, path := range apitest.FilesWith(copied, string(key)) {
			must.Do(os.WriteFile(path, bytes.ReplaceAll(must.Get(os.ReadFile(path)), key, make([]byte, len(key))), 0o600))
		}
		if v := must.Get(tabletrail.Repair(t.Context(), copied, tabletrail.RepairOptions{})); len(v.Damage) > 0 || len(v.Reset) == 0 {
			t.Fatalf("%+v", v)
		}
		damaged = apitest.Laptop{Person: apitest.Person{T: t, DB: must.Get(tabletrail.Open(copied))}}
	})
	defer damaged.DB.Close()
	ana.Lands(apitest.Note("a"))
	damaged.Lands("")
	damaged.WantNoWarningsAtAll()
	if marked := damaged.Unproved(); len(marked) > 0 {
		t.Errorf("the log marks %v", marked)
	}
}

func TestWhatIsPutBackAfterARestoreKeepsItsSignatures(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana, ben := g.Member(apitest.AnaName), g.Member("Ben <ben@example.org>")
	restore := func(lost func()) {
		backup := filepath.Join(t.TempDir(), "backup")
		must.Do(os.CopyFS(backup, os.DirFS(g.Host)))
		lost()
		must.Do(os.RemoveAll(g.Host))
		must.Do(os.Rename(backup, g.Host))
		must.Get(ben.DB.RecoverRemote(t.Context(), ""))
	}
	restore(func() {
		ana.Lands(apitest.Note("a"))
		ben.Lands(apitest.Note("b"))
	})
	ben.Lands("")
	ana.Lands("")
	g.Carla.Lands("")
	g.Carla.WantAnswer("SELECT count(*) FROM notes", "5")

	absent := g.Member("Di <di@example.org>")
	var cy apitest.Laptop
	restore(func() {
		cy = g.Member("Cy <cy@example.org>")
		ana.Lands("UPDATE notes SET v = 'ana' WHERE k = 'n'")
		ben.Send("UPDATE notes SET v = 'ben' WHERE k = 'n';" + apitest.Note("beside a clash"))
		g.Carla.Lands("")
		must.Get(g.Carla.DB.Revoke(t.Context(), "ana@example.org", ""))
		g.Carla.Share()
		ben.Send("")
	})
	absent.Lands(apitest.Note("before the rest is put back"))
	if report := ben.Send(""); report.ReviewBranch != "review/main.lost" {
		t.Fatalf("the lost main has a revocation, and its outcome is %s", report.Outcome)
	}
	g.Carla.Send("")
	must.Get(g.Carla.DB.Review(t.Context(), tabletrail.ReviewOptions{Branches: []string{"review/main.lost"}, Accept: true}))
	g.Carla.Lands("")
	ben.Lands("")
	cy.Lands(apitest.Note("c"))
	g.Carla.Lands("")
	g.Carla.WantAnswer("SELECT count(*) || ' ' || (SELECT count(*) FROM trail_held) FROM notes", "10 1")
	ana.Waits(apitest.Note("revoked"), "revoked")
	g.Stranger("Reader").WantNoWarningsAtAll()
}

func TestSomebodyWhoWorksOnlyOnAnotherBranchJoinsThere(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := must.Get(g.TryJoin(g.Invite(apitest.AnaName)))
	must.Do(ana.DB.Switch(t.Context(), "north", true))
	for _, key := range []string{"first", "second"} {
		ana.Exec(apitest.Note(key))
		if held := must.Get(ana.DB.Commit(t.Context(), "Work")).WouldBeHeld; len(held) > 0 {
			t.Errorf("the %s commit would be held, since it %v", key, held)
		}
		ana.Lands("")
	}
	must.Get(g.Carla.DB.Revoke(t.Context(), "ana@example.org", ""))
	g.Carla.Share()
	isRefused(ana, apitest.Note("third"), "ana@example.org")
}

func TestForgedWorkThatMainRejectedGoesToNoOtherBranch(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	mallory := g.Member(apitest.MalloryName)
	must.Do(mallory.DB.Switch(t.Context(), "north", true))
	mallory.Lands(apitest.Note("north"))
	must.Do(mallory.DB.Switch(t.Context(), "main", false))
	mallory.DB.Author = apitest.CarlaName
	mallory.Exec("UPDATE sites SET v = 'Exe'")
	work := must.Get(mallory.DB.Commit(t.Context(), "Work")).Commit
	branch := mallory.Send("").ReviewBranch
	must.Get(g.Carla.DB.Reject(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}, "No"))

	mallory.DB.Author = apitest.MalloryName
	must.Get(mallory.DB.Fetch(t.Context(), ""))
	must.Do(mallory.DB.Switch(t.Context(), "north", false))
	must.Get(mallory.DB.Merge(t.Context(), "", work))
	isRefused(mallory, "", "carla@example.org")
}

func TestRejectingSomebodysFirstSyncDoesNotShutThemOut(t *testing.T) {
	g := apitest.NewGuild(t, map[string]string{"hold": "backlog"})
	ana := must.Get(g.TryJoin(g.Invite(apitest.AnaName)))
	branch := ana.Waits("UPDATE sites SET v = 'Exe'", "locked")
	must.Get(g.Carla.DB.Reject(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}, "No"))
	ana.Lands(apitest.Note("before she has heard"))
	ana.Lands(apitest.Note("afterwards"))
	g.Carla.Lands("")
	g.Carla.WantNoWarningsAtAll()
	g.Carla.WantAnswer("SELECT state || (SELECT count(*) FROM notes) FROM trail_members WHERE email LIKE 'ana%'", "active3")
}

func TestWhatIsPutBackMayHaveAllOfAMembersTime(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	backup := filepath.Join(t.TempDir(), "backup")
	must.Do(os.CopyFS(backup, os.DirFS(g.Host)))
	g.Carla.Lands("")
	g.Member(apitest.MalloryName)
	g.Carla.Lands("")
	must.Get(g.Carla.DB.Revoke(t.Context(), "mal@example.org", ""))
	g.Carla.Share()
	must.Do(errors.Join(os.RemoveAll(g.Host), os.CopyFS(g.Host, os.DirFS(backup))))
	must.Get(g.Carla.DB.RecoverRemote(t.Context(), ""))
	g.Carla.Lands("")
	ana.Lands("")
	ana.WantNoWarningsAtAll()
	ana.WantAnswer("SELECT count(*) FROM notes", "3")
}
