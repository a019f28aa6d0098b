// Package apitest has the people, laptops and hosts with which tests drive the public Go API. Each such test lies beside
// the package whose work it checks.
package apitest

import (
	"database/sql"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
)

// Main runs a package's tests with a settings folder of their own, since a commit makes its user's signing key there.
func Main(m *testing.M) {
	settings := must.Get(os.MkdirTemp("", "settings"))
	defer os.RemoveAll(settings)
	for _, name := range []string{"XDG_CONFIG_HOME", "LocalAppData"} {
		must.Do(os.Setenv(name, settings))
	}
	m.Run()
}

// WantAnswers wants the only value of each of some queries.
func WantAnswers(t *testing.T, db *tabletrail.DB, answers map[string]string) {
	t.Helper()
	for query, want := range answers {
		if got := fmt.Sprint(One(db.SQL(), query)); got != want {
			t.Errorf("%s: got %s, want %s", query, got, want)
		}
	}
}

// NewTeam returns laptops that share a database through a folder.
func NewTeam(t *testing.T, size int, schema string) []*tabletrail.DB {
	host := filepath.Join(t.TempDir(), "host")
	team := []*tabletrail.DB{NewDB(t, schema)}
	must.Do(team[0].AddRemote(t.Context(), "origin", host, ""))
	must.Get(team[0].Push(t.Context(), "", ""))
	for len(team) < size {
		db := must.Get(tabletrail.Clone(t.Context(), host, t.TempDir(), tabletrail.CloneOptions{}))
		t.Cleanup(func() { must.Do(db.Close()) })
		team = append(team, db)
	}
	return team
}

// CopyOf opens a copy of a laptop's folder.
func CopyOf(t *testing.T, db *tabletrail.DB) *tabletrail.DB {
	dir := t.TempDir()
	must.Do(os.CopyFS(dir, os.DirFS(db.Dir())))
	copied := must.Get(tabletrail.Open(dir))
	t.Cleanup(func() { must.Do(copied.Close()) })
	return copied
}

// NewDB returns a database whose last commit is what a script made.
func NewDB(t *testing.T, schema string) *tabletrail.DB {
	db := must.Get(tabletrail.Init(t.Context(), t.TempDir()))
	t.Cleanup(func() { must.Do(db.Close()) })
	must.Get(db.Exec(t.Context(), schema))
	must.Get(db.Commit(t.Context(), "Start"))
	return db
}

// One returns a query's only value.
func One(db *sql.DB, query string, args ...any) (v any) {
	must.Do(db.QueryRow(query, args...).Scan(&v))
	return v
}

// WantError wants an error that has some text, and shows no secret.
func WantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) || strings.Contains(err.Error(), "secret-text") {
		t.Errorf("got %v, want %q and no secret", err, text)
	}
}
