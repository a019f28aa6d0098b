package files

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/query"
	"tabletrail/internal/query/check"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A db is a database, and a folder for files.
type db struct {
	testing.TB
	repo *repo.Repo
	dir  string
}

func newDB(t testing.TB, sql string) *db {
	t.Helper()
	d := &db{TB: t, dir: t.TempDir()}
	d.repo = must.Get(repo.Init(t.Context(), d.dir, repo.Authorship{Author: "first", Time: time.Now()}, repo.Options{Checks: check.Compile}))
	t.Cleanup(func() { d.ok(d.repo.Close()) })
	d.sql(sql)
	return d
}

func (d *db) ok(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

// sql returns the rows as literals, with commas between cells and spaces between rows.
func (d *db) sql(sql string) string {
	d.Helper()
	s := query.NewSession(d.repo, query.Options{})
	defer s.Close()
	var lines []string
	_, err := s.Run(d.Context(), sql, func(rows *query.Rows) error {
		for rows.Next() {
			var cells []string
			for _, v := range rows.Values() {
				cells = append(cells, v.String())
			}
			lines = append(lines, strings.Join(cells, ","))
		}
		return rows.Err()
	})
	d.ok(err)
	return strings.Join(lines, " ")
}

func (d *db) expect(sql, want string) {
	d.Helper()
	if got := d.sql(sql); got != want {
		d.Fatalf("%s\n got %s\nwant %s", sql, got, want)
	}
}

func (d *db) edit(change func(*repo.Work) error) { d.Helper(); d.ok(d.repo.Edit(d.Context(), change)) }

func (d *db) commit() {
	d.Helper()
	d.edit(func(w *repo.Work) error { return w.Commit(d.Context(), must.Get(repo.Sign(nil)), "work") })
}

// colleague commits someone else's change.
func (d *db) colleague(sql string) {
	d.Helper()
	d.sql(sql)
	d.edit(func(w *repo.Work) error {
		return w.Commit(d.Context(), repo.Authorship{Author: "colleague", Time: time.Now()}, "work")
	})
}

func (d *db) hash(name string) chunk.Hash {
	return must.Get(must.Get(must.Get(d.repo.View()).Data.Table(name)).ContentHash())
}

func (d *db) path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(d.dir, name)
}

func (d *db) write(name, text string) string {
	d.ok(os.WriteFile(d.path(name), []byte(text), 0o600))
	return name
}

func (d *db) read(name string) string { return string(must.Get(os.ReadFile(d.path(name)))) }

func (d *db) export(table, name string) {
	d.Helper()
	_, err := ExportFile(d.Context(), d.repo, table, d.path(name), ExportOptions{})
	d.ok(err)
}

// asFlag words a setting as the command line does.
func asFlag(s setting.Setting) string { return strings.TrimSpace("--" + s.Name + " " + s.Value) }

func (d *db) load(table, name string, o ImportOptions) *Imported {
	d.Helper()
	o.Spell = asFlag
	done, err := ImportFile(d.Context(), d.repo, table, d.path(name), o)
	d.ok(err)
	return done
}

// refuse checks that an import fails with all these words, and changes nothing. It returns the message.
func (d *db) refuse(table, name string, o ImportOptions, words ...string) string {
	d.Helper()
	before := d.repo.Store.Root()
	o.Spell = asFlag
	_, err := ImportFile(d.Context(), d.repo, table, d.path(name), o)
	if err == nil {
		d.Fatalf("importing %s worked", name)
	}
	for _, word := range words {
		if !strings.Contains(withLosses(err), word) {
			d.Fatalf("%q is not in: %v", word, withLosses(err))
		}
	}
	must.Get(d.repo.View())
	if d.repo.Store.Root() != before {
		d.Fatal("a refused import changed the database")
	}
	return err.Error()
}

// withLosses returns an error's text, and what each choice would overwrite if it is a Question.
func withLosses(err error) string {
	text := err.Error()
	if q, ok := errors.AsType[*Question](err); ok {
		for _, c := range q.Choices {
			text += "\n" + strings.Join(c.Losses, "\n")
		}
	}
	return text
}

// ask checks that an import asks a question of one kind, with all these words, and changes nothing. It returns the choices.
func (d *db) ask(table, name string, o ImportOptions, kind QuestionKind, words ...string) []Choice {
	d.Helper()
	d.refuse(table, name, o, words...)
	_, err := ImportFile(d.Context(), d.repo, table, d.path(name), o)
	q, ok := errors.AsType[*Question](err)
	if !ok || q.Kind != kind {
		d.Fatalf("no question of the kind %s: %v", kind, err)
	}
	return q.Choices
}

// choose returns the options with the answer of the first choice that has these words.
func (d *db) choose(choices []Choice, o ImportOptions, words string) ImportOptions {
	d.Helper()
	at := slices.IndexFunc(choices, func(c Choice) bool { return strings.Contains(c.Text, words) })
	if at < 0 {
		d.Fatalf("no choice has %q: %+v", words, choices)
	}
	o.Answer(choices[at].Answer)
	return o
}

// answer imports a file that asks one question, with the choice that has these words.
func (d *db) answer(table, name string, o ImportOptions, kind QuestionKind, words string) *Imported {
	d.Helper()
	return d.load(table, name, d.choose(d.ask(table, name, o, kind), o, words))
}

// share makes the database one that other laptops may have exported from.
func (d *db) share() {
	d.ok(d.repo.ChangeMetadata(func(n *repo.Metadata) error { n.Remotes["origin"] = repo.Remote{}; return nil }))
}

var (
	update  = ImportOptions{Mode: Update}
	replace = ImportOptions{Mode: Replace}
	// updateKeeping and replaceKeeping take no respelled text for an edit.
	updateKeeping  = ImportOptions{Mode: Update, Respelled: KeepRespelled}
	replaceKeeping = ImportOptions{Mode: Replace, Respelled: KeepRespelled}
)

// addUp settles so many clashes over counts by adding both sides' changes, which is right only if their base is.
func (d *db) addUp(clashes int64) {
	d.Helper()
	d.expect("SELECT count(*) FROM trail_conflicts", fmt.Sprint(clashes))
	d.sql("UPDATE trail_conflicts SET value = ours + theirs - base")
	d.commit()
}
