package apitest

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
)

// The people of a Guild.
const (
	CarlaName   = "Carla Curator <carla@example.org>"
	AnaName     = "Ana Silva <ana@example.org>"
	MalloryName = "Mal Lory <mal@example.org>"
)

// A Laptop is a person with a settings folder, and so a signing key, of their own.
type Laptop struct {
	Person
	Settings string
}

// On runs a function as the user who has a settings folder.
func On(t *testing.T, settings string, run func()) {
	for _, name := range []string{"XDG_CONFIG_HOME", "HOME", "LocalAppData"} {
		t.Setenv(name, settings)
	}
	t.Setenv("TABLETRAIL_AUTHOR", "")
	run()
}

// NewLaptop opens a database as a new user.
func NewLaptop(t *testing.T, open func(dir string) (*tabletrail.DB, error)) (l Laptop, err error) {
	l = Laptop{Person: Person{T: t}, Settings: t.TempDir()}
	On(t, l.Settings, func() {
		if l.DB, err = open(filepath.Join(t.TempDir(), "rivers")); err == nil {
			must.Get(l.DB.LaptopKey())
			t.Cleanup(func() { must.Do(l.DB.Close()) })
		}
	})
	return l, err
}

// A Guild is a survey on a folder, with a curator and a locked table.
type Guild struct {
	*testing.T
	Host  string
	Carla Laptop
}

// NewGuild starts one, with some further rules.
func NewGuild(t *testing.T, rules map[string]string) *Guild {
	return newGuild(t, rules, (*tabletrail.DB).AddRemoteWithKey)
}

// NewEncryptedGuild starts one whose host is encrypted.
func NewEncryptedGuild(t *testing.T, rules map[string]string) *Guild {
	return newGuild(t, rules, (*tabletrail.DB).AddEncryptedRemote)
}

type remoteAdder func(db *tabletrail.DB, ctx context.Context, name, url, endpoint string, key tabletrail.Key) error

func newGuild(t *testing.T, rules map[string]string, add remoteAdder) *Guild {
	g := &Guild{T: t, Host: filepath.Join(t.TempDir(), "host")}
	g.Carla = must.Get(NewLaptop(t, func(dir string) (*tabletrail.DB, error) { return tabletrail.Init(t.Context(), dir) }))
	g.Carla.DB.Author = CarlaName
	must.Do(add(g.Carla.DB, t.Context(), "origin", g.Host, "", tabletrail.Key{}))
	g.Carla.Exec("CREATE TABLE sites (k TEXT PRIMARY KEY, v TEXT); CREATE TABLE notes (k TEXT PRIMARY KEY, v TEXT); INSERT INTO sites VALUES ('weir', 'Avon'); INSERT INTO notes VALUES ('n', '')")
	must.Do(g.Carla.DB.SetRules(t.Context(), map[string]string{"curators": "carla@example.org", "locked": "sites"}))
	must.Do(g.Carla.DB.SetRules(t.Context(), rules))
	g.Carla.Lands("")
	return g
}

// Invite has the curator invite somebody, and share that.
func (g *Guild) Invite(name string) tabletrail.Invitation {
	inv := must.Get(g.Carla.DB.Invite(g.Context(), tabletrail.InviteOptions{Person: name}))
	g.Carla.Share()
	return inv
}

// TryJoin takes an invitation on a new laptop.
func (g *Guild) TryJoin(inv tabletrail.Invitation) (Laptop, error) {
	return NewLaptop(g.T, func(dir string) (*tabletrail.DB, error) {
		return tabletrail.Join(g.Context(), inv, dir, tabletrail.JoinOptions{})
	})
}

// JoinUnlisted takes an invitation as from a stick, so that the survey doesn't hear of the laptop until it syncs.
func (g *Guild) JoinUnlisted(inv tabletrail.Invitation) Laptop {
	return must.Get(NewLaptop(g.T, func(dir string) (*tabletrail.DB, error) {
		return tabletrail.Join(g.Context(), inv, dir, tabletrail.JoinOptions{From: g.Host})
	}))
}

// Member returns the laptop of somebody who has been invited, and whose first work has landed.
func (g *Guild) Member(name string) Laptop {
	l := must.Get(g.TryJoin(g.Invite(name)))
	l.Lands(Note(name))
	return l
}

// Stranger returns a clone, which no invitation vouches for.
func (g *Guild) Stranger(name string) Laptop {
	l := must.Get(NewLaptop(g.T, func(dir string) (*tabletrail.DB, error) {
		return tabletrail.Clone(g.Context(), g.Host, dir, tabletrail.CloneOptions{})
	}))
	l.DB.Author = name
	return l
}

// Note returns the SQL that adds one.
func Note(key string) string { return fmt.Sprintf("INSERT INTO notes VALUES ('%s', '')", key) }

// Share lands the changes to the members.
func (l Laptop) Share() {
	l.Helper()
	if shared, err := l.DB.ShareMembers(l.Context()); !shared {
		l.Fatalf("the members were not shared: %v", err)
	}
}

// Send syncs after a script, which may be empty.
func (l Laptop) Send(script string) tabletrail.SyncReport {
	if script != "" {
		l.Exec(script)
	}
	report := must.Get(l.DB.Sync(l.Context(), tabletrail.SyncOptions{Message: "Work"}))
	must.Do(report.Behind)
	return report
}

// Lands syncs after a script, which may be empty. Nothing may wait, and nothing be warned of.
func (l Laptop) Lands(script string) {
	l.Helper()
	if report := l.Send(script); report.Outcome == tabletrail.InReview || len(report.Warnings) > 0 {
		l.Fatalf("outcome %s, held %v, warnings %v", report.Outcome, report.Held, report.Warnings)
	}
}

// Waits syncs after a script, all of which must wait for a reason. It returns the review branch.
func (l Laptop) Waits(script, why string) string {
	l.Helper()
	report := l.Send(script)
	if !report.WaitsWhole {
		l.Fatalf("outcome %s, with %v held", report.Outcome, report.Held)
	}
	waiting := must.Get(l.DB.Waiting(tabletrail.ReviewOptions{Branches: []string{report.ReviewBranch}}))[0]
	if !waiting.HeldByRule || !strings.Contains(strings.Join(waiting.Why, "; "), why) {
		l.Fatalf("it waits since it %q, want %q", waiting.Why, why)
	}
	return report.ReviewBranch
}

// Warns syncs, and wants a warning with each of some texts.
func (l Laptop) Warns(texts ...string) {
	l.Helper()
	warnings := fmt.Sprint(l.Send("").Warnings)
	for _, text := range texts {
		if !strings.Contains(warnings, text) {
			l.Fatalf("warnings %s, want %q", warnings, text)
		}
	}
}

// WantNoWarningsAtAll checks all of main, and makes its merges again.
func (l Laptop) WantNoWarningsAtAll() {
	l.Helper()
	if warnings := must.Get(l.DB.VerifyNames(l.Context(), true)); len(warnings) > 0 {
		l.Fatal(warnings)
	}
}

// Unproved returns the authors that the log marks.
func (l Laptop) Unproved() (authors []string) {
	for c, err := range must.Get(l.DB.State()).Log(l.Context(), "HEAD") {
		must.Do(err)
		if c.Unproved {
			authors = append(authors, c.Author)
		}
	}
	return authors
}
