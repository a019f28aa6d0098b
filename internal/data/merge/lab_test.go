package merge_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query"
	"tabletrail/internal/query/check"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/tree"
)

// A lab is a database in memory, driven as a user would. Each branch is edited by an author of its name.
type lab struct {
	testing.TB
	repo    *repo.Repo
	session *query.Session
	clock   int64
}

func newLab(t testing.TB) *lab {
	r, err := repo.Init(t.Context(), "/db", repo.Authorship{Author: "init"}, repo.Options{FS: crashfs.New(), Checks: check.Compile, Views: query.BrokenViews, Renamer: query.RenameInView})
	if err != nil {
		t.Fatal(err)
	}
	return labOn(t, r)
}

func labOn(t testing.TB, r *repo.Repo) *lab {
	l := &lab{TB: t, repo: r, session: query.NewSession(r, query.Options{})}
	t.Cleanup(func() {
		l.session.Close()
		l.ok(l.repo.Close())
		*l = lab{} // a test holds on to this function until all its siblings have ended
	})
	return l
}

func (l *lab) ok(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

func (l *lab) view() *repo.Work {
	w, err := l.repo.View()
	l.ok(err)
	return w
}

func (l *lab) edit(change func(*repo.Work) error) {
	l.Helper()
	l.ok(l.repo.Edit(l.Context(), change))
}

func (l *lab) sign(w *repo.Work) repo.Authorship {
	l.clock++
	return repo.Authorship{Author: w.Branch, Time: time.Unix(l.clock, 0)}
}

func (l *lab) head(revision string) *history.Commit {
	c, err := l.view().Resolve(revision)
	l.ok(err)
	return c
}

// on switches to a branch, which starts at main if it is new.
func (l *lab) on(branch string) *lab {
	if _, ok := l.view().Branches[branch]; !ok {
		return l.fork(branch, "main")
	}
	l.edit(func(w *repo.Work) error { return w.Switch(l.Context(), branch) })
	return l
}

// fork switches to a branch and puts it at a revision, dropping whatever was uncommitted.
func (l *lab) fork(branch, revision string) *lab {
	at := l.head(revision)
	l.edit(func(w *repo.Work) error {
		w.Branch = branch
		w.Merge = [32]byte{}
		return w.MoveTo(l.Context(), at)
	})
	return l
}

func (l *lab) try(sql string) error {
	_, err := l.session.Exec(l.Context(), sql)
	return err
}

func (l *lab) exec(sql string) *lab {
	l.Helper()
	if sql != "" {
		if err := l.try(sql); err != nil {
			l.Fatalf("%s: %v", sql, err)
		}
	}
	return l
}

func (l *lab) tryCommit() error {
	return l.repo.Edit(l.Context(), func(w *repo.Work) error { return w.Commit(l.Context(), l.sign(w), "work") })
}

func (l *lab) commit() *lab {
	l.Helper()
	l.ok(l.tryCommit())
	return l
}

// merge merges revisions into the current branch, and returns the number of conflict rows.
func (l *lab) merge(revisions ...string) (conflicts int) {
	l.Helper()
	var sources []repo.Source
	for _, name := range revisions {
		sources = append(sources, repo.Source{Name: name, Commit: l.head(name)})
	}
	l.edit(func(w *repo.Work) error {
		outcome, err := w.MergeAll(l.Context(), sources, l.sign(w), "merge")
		conflicts = outcome.Conflicts
		return err
	})
	return conflicts
}

// rows returns a query's rows, each with its values between commas. NULL is a dash.
func (l *lab) rows(sql string) (all []string) {
	l.Helper()
	rows, err := l.session.Query(l.Context(), sql)
	if err != nil {
		l.Fatalf("%s: %v", sql, err)
	}
	defer rows.Close()
	for rows.Next() {
		var fields []string
		for _, v := range rows.Values() {
			fields = append(fields, string(v.AppendText(nil)))
			if v.IsNull() {
				fields[len(fields)-1] = "-"
			}
		}
		all = append(all, strings.Join(fields, ","))
	}
	l.ok(rows.Err())
	return all
}

func (l *lab) want(sql, want string) {
	l.Helper()
	if strings.Join(l.rows(sql), " / ") != want {
		l.Fatalf("%s\n got: %s\nwant: %s", sql, strings.Join(l.rows(sql), " / "), want)
	}
}

// dump returns the working set's definitions and rows.
func (l *lab) dump() string {
	lines := l.rows("SELECT sql FROM sqlite_schema WHERE sql IS NOT NULL ORDER BY name")
	for _, t := range l.view().Data.Catalog.Tables {
		lines = append(lines, l.rows(fmt.Sprintf("SELECT * FROM %q ORDER BY 1, %d", t.Name, len(t.Columns)))...)
	}
	return strings.ReplaceAll(strings.Join(lines, "\n"), `"`, "")
}

// audit checks every row against its column's type and every constraint.
func (l *lab) audit() {
	l.Helper()
	data := l.view().Data
	for _, t := range data.Tables() {
		checker, err := data.Edit().Checker(t.Name)
		l.ok(err)
		rows := t.Rows.Cursor()
		row := t.NewRow()
		for ok := rows.Seek(nil); ok; ok = rows.Next() {
			l.ok(checker.All(l.Context(), tree.Change{Key: rows.Key(), New: rows.Value()}, table.Refuse))
			l.ok(row.Reset(rows.Key(), rows.Value()))
			for i, column := range t.Columns {
				if fitted, err := column.Type.Coerce(row.Column(i)); err != nil || !fitted.Equal(row.Column(i)) {
					l.Fatalf("%s.%s is %s and holds %s", t.Name, column.Name, column.Type, row.Column(i))
				}
			}
		}
	}
}

// clashesOnTrial reports whether TryAdd refuses theirs. If it does, the merger must be as it was.
func (l *lab) clashesOnTrial(ours, theirs string) bool {
	l.Helper()
	m, err := merge.Start(l.Context(), l.repo.Graph, l.head(ours))
	l.ok(err)
	clashes, err := m.TryAdd(l.Context(), l.head(theirs))
	l.ok(err)
	result, err := m.Result(l.Context())
	l.ok(err)
	if clashes > 0 && (result.Data.Hash() != l.head(ours).Snapshot || len(result.Parents) != 1 || result.Conflicts.Count() > 0) {
		l.Fatal("a trial that clashed left something behind")
	}
	return clashes > 0
}
