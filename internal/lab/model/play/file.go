package play

import (
	"bytes"
	"encoding/csv"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/model"
)

// A file is an export of all tables to SQLite, which anyone may edit and import, any number of times.
type file struct {
	path string
	// sheet is set if only the sites were exported, as CSV. That file is written from the other just before each import.
	sheet string
	// labels has what the sheet's last column said of each row, by its name, and of none its heading.
	labels map[string]string
	// seen is what its exporter had.
	seen model.Events
	// began is what it held at first, and now what it holds.
	began, now tables
	// edited has each fact that an edit has touched, as it is now.
	edited  map[model.Fact]bool
	imports []imported
}

// imported is one time that the file was imported. It has no event if it changed nothing.
type imported struct {
	who    string
	event  model.Events
	tables tables
	// byHand has the rows that were edited after it, in the same commit.
	byHand []string
}

func (l *laptop) export(format string) bool {
	f := &file{path: l.path(l.fresh("export") + ".sqlite"), seen: l.seen(l.head()), edited: map[model.Fact]bool{}}
	if _, err := l.act().ExportAll(l.ctx, f.path, tabletrail.ExportOptions{}); l.refused(err) {
		return false
	}
	f.began = l.tablesAt(l.head())
	f.now = f.began
	if format == "csv" {
		f.sheet = f.path + ".csv"
		must.Get(l.act().Export(l.ctx, f.began.table(sites).name, f.sheet, tabletrail.ExportOptions{}))
		f.labels = readLabels(f.sheet)
	}
	for _, who := range people {
		l.files[who] = f
	}
	return true
}

func readLabels(sheet string) map[string]string {
	labels := map[string]string{}
	for _, line := range must.Get(csv.NewReader(bytes.NewReader(must.Get(os.ReadFile(sheet)))).ReadAll()) {
		labels[rowName.FindString(strings.Join(line[:len(line)-1], " "))] = line[len(line)-1]
	}
	return labels
}

// keepFile gives a person a copy of the file for their own use.
func (l *laptop) keepFile(string) bool {
	if l.files[l.who] == nil {
		return false
	}
	f := *l.files[l.who]
	content := must.Get(os.ReadFile(f.path))
	f.path = l.path(l.fresh(l.who) + ".sqlite")
	must.Do(os.WriteFile(f.path, content, 0o600))
	if f.sheet != "" {
		f.sheet = f.path + ".csv"
	}
	f.edited, f.imports = maps.Clone(f.edited), slices.Clone(f.imports)
	l.files[l.who] = &f
	return true
}

// sheetEdit matches the edits that change nothing but the sites, and sheetMove those that do so if the samples follow by themselves.
var (
	sheetEdit = regexp.MustCompile(`^ *(edit|agree|clear|add|type|count|insert) site\d`)
	sheetMove = regexp.MustCompile(`^ *(move|swap) site\d`)
)

func (s Story) fitsASheet(edit string) bool {
	return sheetEdit.MatchString(edit) || sheetMove.MatchString(edit) && (s.has(cascade) || s.has(byCode))
}

func (l *laptop) editFile(edits string) bool {
	f := l.files[l.who]
	if f == nil {
		return false
	}
	conn := must.Get(sqlite3.Open(f.path))
	defer conn.Close()
	must.Do(conn.Exec("PRAGMA foreign_keys = ON"))
	before := f.now
	for edit := range strings.SplitSeq(edits, ",") {
		if f.sheet != "" && !l.story.fitsASheet(edit) {
			continue
		}
		sql := l.sqlInFile(edit, f.now)
		l.say("%s", sql)
		if l.refused(conn.Exec("BEGIN; PRAGMA defer_foreign_keys = ON;" + sql + "COMMIT")) {
			must.Do(conn.Exec("ROLLBACK"))
		}
		f.now = l.readFile(conn, f.began)
	}
	changes := model.Changes(before.Version, f.now.Version)
	maps.Copy(f.edited, changes)
	return len(changes) > 0
}

// readFile reads the tables and columns that were exported.
func (w *world) readFile(conn *sqlite3.Conn, exported tables) tables {
	var all []*table
	for _, old := range exported.byStem {
		t := &table{name: old.name, columns: old.columns, key: old.key}
		var names []string
		for _, c := range t.columns {
			names = append(names, c.Name)
		}
		statement, _, err := conn.Prepare("SELECT " + strings.Join(names, ", ") + " FROM " + t.name)
		must.Do(err)
		for statement.Step() {
			cells := make([]string, len(names))
			for i := range cells {
				cells[i] = statement.ColumnText(i)
			}
			t.add(cells)
		}
		must.Do(statement.Close())
		all = append(all, t)
	}
	return newTables(all, w.referred)
}

// importFile is a merge with someone who made the file's edits just after the export, and after any earlier import.
func (l *laptop) importFile(edits string) bool {
	f := l.files[l.who]
	if f == nil {
		return false
	}
	was := l.head()
	before := l.tablesAt(was)
	if l.refusedTo("import", l.bringIn(f, before)) {
		return false
	}
	answers := l.answerAll(before, side{tables: f.now})
	for i := range answers {
		for _, earlier := range f.imports {
			answers[i].Unheard = append(answers[i].Unheard, earlier.byHand...)
		}
	}
	got := l.working()
	l.say("the tables are now:\n%s", got)
	l.noteMade(before, got)
	past, says := l.news(f, got)
	l.judgeSupposed(past, says, got, answers)
	after := l.run(edits, got)
	done := imported{who: l.who, tables: f.now}
	for fact := range model.Changes(got.Version, after.Version) {
		done.byHand = append(done.byHand, fact.Row)
	}
	if l.commit(before, after) {
		done.event = l.events[l.head()]
	}
	f.imports = append(f.imports, done)
	return done.event != 0
}

func (l *laptop) bringIn(f *file, into tables) error {
	if f.sheet == "" {
		_, err := l.act().ImportAll(l.ctx, f.path, tabletrail.ImportOptions{})
		return err
	}
	t := f.now.table(sites)
	lines := make([][]string, 1+len(t.rows))
	for _, c := range t.columns {
		lines[0] = append(lines[0], c.Name)
		for i, row := range t.rows {
			lines[1+i] = append(lines[1+i], row[stem(c.Name)])
		}
	}
	lines[0] = append(lines[0], f.labels[""])
	for i, row := range t.rows {
		lines[1+i] = append(lines[1+i], f.labels[row[model.Name]])
	}
	var text bytes.Buffer
	must.Do(csv.NewWriter(&text).WriteAll(lines))
	must.Do(os.WriteFile(f.sheet, text.Bytes(), 0o600))
	_, err := l.act().Import(l.ctx, into.table(sites).name, f.sheet, tabletrail.ImportOptions{Mode: tabletrail.Replace})
	return err
}

// news returns what a file says, and the events that this follows. What an earlier import has brought may come again, if
// it was undone, but need not. So may what its exporter had, and this laptop lacks.
func (l *laptop) news(f *file, got tables) (past model.Events, says map[model.Fact]bool) {
	past, says = f.seen, maps.Clone(f.edited)
	seen := l.seen(l.head())
	for fact, truth := range model.Changes(l.tablesAt(l.head()).Version, got.Version) {
		if l.model.Has(f.now.Version, fact) == truth && l.model.Said(f.seen&^seen, fact, truth) {
			says[fact] = truth
		}
	}
	if !slices.ContainsFunc(f.imports, func(earlier imported) bool { return earlier.who == l.who }) {
		// To this laptop, what is as it was exported looks like a copy that nobody has edited.
		maps.DeleteFunc(says, func(fact model.Fact, truth bool) bool {
			_, edited := f.edited[fact]
			return edited && l.model.Has(f.began.Version, fact) == truth && l.model.Has(got.Version, fact) != truth
		})
	}
	for _, earlier := range f.imports {
		if earlier.who != l.who && earlier.event&seen == 0 {
			continue
		}
		past |= earlier.event & seen
		maps.DeleteFunc(says, func(fact model.Fact, truth bool) bool {
			comesAgain := l.model.Has(got.Version, fact) == truth && l.model.Has(l.tablesAt(l.head()).Version, fact) != truth
			return l.model.Has(earlier.tables.Version, fact) == truth && !comesAgain
		})
	}
	return past, says
}

// recommit notes that the imports of an event that was undone are now in another.
func (w *world) recommit(undone, event model.Events) {
	for _, f := range w.files {
		for i := range f.imports {
			if f.imports[i].event == undone {
				f.imports[i].event = event
			}
		}
	}
}

// typedInFile reports whether a sighting was typed into any file, whose edits are no events.
func (w *world) typedInFile(sighting string) bool {
	for _, f := range w.files {
		for fact, truth := range f.edited {
			if truth && fact.Column == model.Count && fact.Value == sighting {
				return true
			}
		}
	}
	return false
}

// exported returns the events that are in any file from the start.
func (w *world) exported() (events model.Events) {
	for _, f := range w.files {
		events |= f.seen
	}
	return events
}
