package query_test

import (
	"strings"
	"testing"
	"time"

	"tabletrail/internal/data/value"
	"tabletrail/internal/query"
	"tabletrail/internal/query/check"
	"tabletrail/internal/repo"
)

func newRepo(t testing.TB) *repo.Repo {
	t.Helper()
	r, err := repo.Init(t.Context(), t.TempDir(), repo.Authorship{Author: "Ann", Time: time.Unix(1e9, 0)}, repo.Options{Checks: check.Compile})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = r.Close() })
	return r
}

func commit(t testing.TB, r *repo.Repo) {
	t.Helper()
	err := r.Edit(t.Context(), func(w *repo.Work) error {
		return w.Commit(t.Context(), repo.Authorship{Author: "Ann", Time: time.Unix(1e9, 0)}, "seen")
	})
	if err != nil {
		t.Fatal(err)
	}
}

func newSession(t testing.TB, r *repo.Repo) *query.Session {
	s := query.NewSession(r, query.Options{})
	t.Cleanup(s.Close)
	return s
}

func line(row []value.Value) string {
	literals := make([]string, len(row))
	for i, v := range row {
		literals[i] = v.String()
	}
	return strings.Join(literals, ",")
}

// lines runs SQL, and returns every row as literals.
func lines(t testing.TB, s *query.Session, sql string, args ...any) (got []string, err error) {
	_, err = s.Run(t.Context(), sql, func(rows *query.Rows) error {
		for rows.Next() {
			got = append(got, line(rows.Values()))
		}
		return nil
	}, args...)
	return got, err
}

// expect runs SQL that must give these rows, with spaces between them.
func expect(t testing.TB, s *query.Session, sql, want string, args ...any) {
	t.Helper()
	if got, err := lines(t, s, sql, args...); err != nil || strings.Join(got, " ") != want {
		t.Fatalf("%s\ngot  %s (%v)\nwant %s", sql, strings.Join(got, " "), err, want)
	}
}
