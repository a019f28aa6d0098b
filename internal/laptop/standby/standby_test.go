package standby_test

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/host/s3api"
	"tabletrail/internal/host/sigv4"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
)

func TestMain(m *testing.M) { apitest.Main(m) }

const (
	benName = "Ben Okafor <ben@example.org>"
	notes   = "SELECT group_concat(k, ' ') FROM (SELECT k FROM notes WHERE k NOT LIKE '%@%' ORDER BY k)"
)

// A survey has a standby in a folder, and two members who have heard of it.
type survey struct {
	*apitest.Guild
	spare    string
	ana, ben apitest.Laptop
}

func newSurvey(g *apitest.Guild) survey {
	s := survey{Guild: g, spare: filepath.Join(g.TempDir(), "spare"), ana: g.Member(apitest.AnaName), ben: g.Member(benName)}
	must.Get(g.Carla.DB.SetStandby(g.Context(), s.spare, tabletrail.StandbyOptions{}))
	secure(s.ana, "")
	secure(s.ben, "")
	return s
}

// secure syncs until the work has two copies, which a busy machine may put off.
func secure(l apitest.Laptop, script string) {
	l.Helper()
	report := l.Send(script)
	for tries := 0; report.Copies < 2; tries++ {
		if tries == 5 {
			l.Fatalf("the work has %d copies: %v", report.Copies, report.OneCopy)
		}
		report = l.Send("")
	}
}

// strand syncs with a remote, and wants the work on the standby alone.
func strand(l apitest.Laptop, remote, script string) tabletrail.SyncReport {
	l.Helper()
	if script != "" {
		l.Exec(script)
	}
	said := false
	report, err := l.DB.Sync(l.Context(), tabletrail.SyncOptions{
		Remote:    remote,
		Message:   "Work",
		Saved:     func(tabletrail.SyncReport) { l.Error("it says saved") },
		OnStandby: func(tabletrail.SyncReport) { said = true },
	})
	if !errors.Is(err, tabletrail.ErrOnStandby) || report.Outcome != tabletrail.OnStandby || !said {
		l.Fatalf("outcome %q: %v", report.Outcome, err)
	}
	return report
}

func (s survey) loseHome() { must.Do(os.Remove(filepath.Join(s.Host, "manifest"))) }

func (s survey) promote() {
	must.Do(s.Carla.DB.SetHome(s.Context(), "standby", tabletrail.HomeOptions{Force: true}))
}

func (s survey) revoke(address string) {
	must.Get(s.Carla.DB.Revoke(s.Context(), address, ""))
	s.Carla.Share()
}

func standbyOf(l apitest.Laptop) *tabletrail.Standby {
	return must.Get(must.Get(l.DB.State()).Standby())
}

func originOf(l apitest.Laptop) string {
	remotes := must.Get(l.DB.Remotes())
	return remotes[slices.IndexFunc(remotes, func(r tabletrail.Remote) bool { return r.Name == "origin" })].URL
}

func TestARefusedStandbyChangesNothing(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana, stick := g.Member(apitest.AnaName), filepath.Join(t.TempDir(), "stick")
	ana.AddRemote("stick", stick)
	ana.SyncWith("stick")
	for _, c := range []struct {
		by       apitest.Laptop
		url, why string
	}{
		{ana, filepath.Join(t.TempDir(), "spare"), "only a curator"},
		{g.Carla, stick, "is not empty"},
		{g.Carla, g.Host, "lost together with the home"},
		{g.Carla, filepath.Join(g.Host, "spare"), "lost together with the home"},
	} {
		before := must.Get(os.ReadFile(filepath.Join(g.Host, "manifest")))
		remotes := len(must.Get(c.by.DB.Remotes()))
		_, err := c.by.DB.SetStandby(t.Context(), c.url, tabletrail.StandbyOptions{})
		apitest.WantError(t, err, c.why)
		if !slices.Equal(before, must.Get(os.ReadFile(filepath.Join(g.Host, "manifest")))) || len(must.Get(c.by.DB.Remotes())) != remotes {
			t.Errorf("the refusal of %s has changed something", c.url)
		}
	}
}

func TestNothingPassesARuleByWayOfTheStandby(t *testing.T) {
	s := newSurvey(apitest.NewGuild(t, nil))
	mal := s.Member(apitest.MalloryName)
	s.revoke("mal@example.org")
	s.loseHome()
	strand(mal, "", apitest.Note("revoked"))
	strand(s.ana, "", "UPDATE sites SET v = 'Severn'")
	strand(s.ben, "", apitest.Note("ben"))
	s.ben.WantAnswer(notes, "ben n")
	s.ben.WantAnswer("SELECT v FROM sites", "Avon")
	if _, err := s.ben.DB.Push(t.Context(), "standby", ""); !errors.Is(err, tabletrail.ErrClosed) {
		t.Fatalf("a push to the standby: %v", err)
	}
	apitest.CloneAs(t, "Zoe", s.spare, "").WantAnswer(notes, "n")

	s.promote()
	s.Carla.Lands("")
	s.Carla.WantAnswer(notes, "ben n")
	s.Carla.WantAnswer("SELECT v FROM sites", "Avon")
	s.Carla.WantAnswer("SELECT group_concat(table_name, ' ') FROM (SELECT table_name FROM trail_held ORDER BY 1)", "notes sites")
}

func TestColleaguesShareWorkInAnOutageAndAnybodyTakesItHome(t *testing.T) {
	s := newSurvey(apitest.NewGuild(t, nil))
	strand(s.ana, "standby", apitest.Note("a1"))
	strand(s.ben, "standby", apitest.Note("b1"))
	strand(s.ana, "standby", apitest.Note("a2"))
	s.ana.WantAnswer(notes, "a1 a2 b1 n")
	if safety := must.Get(s.ana.DB.Status(t.Context())).Safety(); safety != tabletrail.SafetyOnCarrier {
		t.Errorf("its work is %s", safety)
	}
	if _, err := s.ana.DB.Undo(t.Context(), tabletrail.UndoOptions{}); err == nil {
		t.Error("work on the standby was taken back")
	}
	s.Carla.Commit(apitest.Note("unsent"))
	must.Get(s.Carla.DB.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
	for _, host := range []string{s.Host, s.spare} {
		apitest.CloneAs(t, "Zoe", host, "").WantAnswer(notes, "a1 a2 b1 n")
	}
	if left := apitest.FilesWith(filepath.Join(s.spare, "inbox"), ""); len(left) > 0 {
		t.Errorf("deposits are left: %v", left)
	}
	s.ana.Lands("")
	s.ana.WantNoWarningsAtAll()
}

func TestBranchesAndTagsOutliveTheHome(t *testing.T) {
	s := newSurvey(apitest.NewGuild(t, nil))
	must.Get(s.Carla.DB.AddTag(t.Context(), "spring", "HEAD"))
	must.Get(s.Carla.DB.Push(t.Context(), "", "spring"))
	must.Get(s.Carla.DB.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
	must.Get(s.ana.DB.AddBranch(t.Context(), "trial", "HEAD"))
	must.Do(s.ana.DB.Switch(t.Context(), "trial", false))
	secure(s.ana, apitest.Note("before"))
	s.loseHome()
	strand(s.ana, "", apitest.Note("after"))
	s.promote()
	zoe := apitest.CloneAs(t, "Zoe", s.spare, "")
	must.Do(zoe.DB.Switch(t.Context(), "trial", false))
	zoe.WantAnswer(notes, "after before n")
	must.Get(zoe.DB.AddBranch(t.Context(), "from-tag", "spring"))
}

func TestAHomeThatAnswersIsClosedFirst(t *testing.T) {
	s := newSurvey(apitest.NewGuild(t, nil))
	strand(s.ben, "standby", apitest.Note("ben"))
	must.Do(s.Carla.DB.SetHome(t.Context(), "standby", tabletrail.HomeOptions{}))
	s.ana.Lands(apitest.Note("ana"))
	s.ana.WantAnswer(notes, "ana ben n")
	if originOf(s.ana) != s.spare || standbyOf(s.ana) != nil {
		t.Errorf("the laptop's home is %s", originOf(s.ana))
	}
	if _, err := tabletrail.Clone(t.Context(), s.Host, filepath.Join(t.TempDir(), "old"), tabletrail.CloneOptions{}); !errors.Is(err, tabletrail.ErrClosed) {
		t.Errorf("a clone of the old home: %v", err)
	}
}

func TestARestoredHomeGetsItsWorkBackFromTheStandby(t *testing.T) {
	s := newSurvey(apitest.NewGuild(t, nil))
	backup := filepath.Join(t.TempDir(), "backup")
	apitest.CopyHost(backup, s.Host)
	secure(s.ana, apitest.Note("tuesday"))
	must.Get(s.ana.DB.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
	must.Do(os.RemoveAll(s.Host))
	apitest.CopyHost(s.Host, backup)
	s.ben.Lands(apitest.Note("wednesday"))
	must.Get(s.ben.DB.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
	for _, host := range []string{s.Host, s.spare} {
		apitest.CloneAs(t, "Zoe", host, "").WantAnswer(notes, "n tuesday wednesday")
	}
}

func TestAnotherStandbyOrNone(t *testing.T) {
	s := newSurvey(apitest.NewGuild(t, nil))
	strand(s.ana, "standby", apitest.Note("ana"))
	next := filepath.Join(t.TempDir(), "next")
	must.Get(s.Carla.DB.SetStandby(t.Context(), next, tabletrail.StandbyOptions{}))
	apitest.CloneAs(t, "Zoe", next, "").WantAnswer(notes, "ana n")
	s.ben.Commit(apitest.Note("ben"))
	_, err := s.ben.DB.Sync(t.Context(), tabletrail.SyncOptions{Remote: "standby"})
	apitest.WantError(t, err, "named another")
	secure(s.ben, "")
	if url := standbyOf(s.ben).URL; url != next {
		t.Errorf("the standby is %s", url)
	}
	must.Get(s.Carla.DB.SetStandby(t.Context(), "", tabletrail.StandbyOptions{}))
	if report := s.ben.Send(apitest.Note("later")); report.Copies != 0 || standbyOf(s.ben) != nil {
		t.Errorf("%d copies, with no standby", report.Copies)
	}
}

// rewrite has a member's changed program say something of the standby on a host.
func rewrite(f *apitest.Forger, name string, change func(*format.Manifest, func(text []byte) format.Signed)) {
	client := must.Get(dial.Host(f.Context(), f.Repo, name, nil))
	client.Reclaims = true
	must.Get(client.Amend(f.Context(), func(v *remote.View, _ history.Refs) (*format.Manifest, error) {
		next, err := client.Successor(f.Context(), v, &format.Record{})
		change(next, func(text []byte) format.Signed {
			return format.Signed{Author: apitest.CarlaName, Key: string(signature.KeyOf(f.Key)), Signature: [64]byte(ed25519.Sign(f.Key, text))}
		})
		return next, err
	}))
}

func TestOnlyACuratorsSignatureIsBelieved(t *testing.T) {
	s := newSurvey(apitest.NewGuild(t, nil))
	mal := s.Member(apitest.MalloryName).TurnsForger()
	rewrite(mal, "origin", func(m *format.Manifest, sign func([]byte) format.Signed) {
		d := &m.Standby.Declared
		d.Serial++
		d.URL = t.TempDir()
		d.Signed = sign(d.Text())
	})
	secure(s.ana, apitest.Note("ana"))
	if url := standbyOf(s.ana).URL; url != s.spare {
		t.Fatalf("the laptop has believed in a standby at %s", url)
	}
	rewrite(mal, "standby", func(m *format.Manifest, sign func([]byte) format.Signed) {
		m.Standby = format.Standby{Move: sign(format.MoveText(m.Identity))}
		m.Home = format.Home{Host: m.Identity, Address: s.spare}.Replacing(m.Home)
	})
	if report := s.ana.Send(apitest.Note("again")); report.Copies != 1 || originOf(s.ana) != s.Host {
		t.Fatalf("%d copies, and the home is %s", report.Copies, originOf(s.ana))
	}
}

func TestALaptopFollowsACuratorWhomItHasNotHeardOf(t *testing.T) {
	s := newSurvey(apitest.NewGuild(t, nil))
	must.Do(s.Carla.DB.SetRule(t.Context(), "curators", "carla@example.org,ben@example.org"))
	secure(s.Carla, "")
	secure(s.ben, "")
	s.loseHome()
	must.Do(s.ben.DB.SetHome(t.Context(), "standby", tabletrail.HomeOptions{Force: true}))
	s.ana.Lands(apitest.Note("ana"))
	if originOf(s.ana) != s.spare {
		t.Errorf("the laptop's home is %s", originOf(s.ana))
	}
}

func TestTheKeyIsSealedForMembersAlone(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	store, _ := apitest.NewBucket(t)
	key := tabletrail.Key{ID: "spare", Secret: "a-made-up-secret"}
	o := tabletrail.StandbyOptions{Endpoint: apitest.Serve(t, s3api.New(store, sigv4.NewKey(key.ID, key.Secret))), Key: key}
	ana, mal := g.Member(apitest.AnaName), g.Member(apitest.MalloryName)
	stranger := g.Stranger("Zoe")
	survey{Guild: g}.revoke("mal@example.org")
	var invitation tabletrail.Invitation
	apitest.On(t, g.Carla.Settings, func() {
		must.Get(g.Carla.DB.SetStandby(t.Context(), "s3://spare/rivers", o))
		invitation = g.Invite(benName)
		must.Get(g.Carla.DB.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
	})
	for _, l := range []apitest.Laptop{ana, must.Get(g.TryJoin(invitation))} {
		apitest.On(t, l.Settings, func() { secure(l, "") })
	}
	for _, l := range []apitest.Laptop{mal, stranger} {
		apitest.On(t, l.Settings, func() { apitest.WantError(t, l.Send("").OneCopy, "no key") })
	}
	if found := slices.Concat(apitest.FilesWith(g.Host, key.Secret), apitest.FilesWith(mal.Settings, key.Secret)); len(found) > 0 {
		t.Errorf("the secret is in %v", found)
	}
}

func TestAnEncryptedStandbyShutsOutARevokedLaptop(t *testing.T) {
	s := newSurvey(apitest.NewEncryptedGuild(t, nil))
	mal := s.Member(apitest.MalloryName)
	s.revoke("mal@example.org")
	must.Get(s.Carla.DB.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
	s.loseHome()
	strand(s.ana, "", apitest.Note("ana"))
	_, err := mal.DB.Fetch(t.Context(), "standby")
	apitest.WantError(t, err, "key")
	if found := apitest.FilesWith(s.spare, "TTPK"); len(found) > 0 {
		t.Errorf("plain packs: %v", found)
	}
	s.promote()
	s.ben.Lands("")
	s.ben.WantAnswer(notes, "ana n")
}
