package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/linked"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/repo"
)

// ImportAll merges the edits in a linked file, or in an export of all. Of the options, it heeds Files, Respelled, DryRun, Preview, Name and Spell.
//
// For a file without a log it also heeds Base, SameAs, ExactKeys, Ignore, Null and Verbatim. What SameAs and Ignore name may start
// with a table and a dot, and is otherwise for every table. Base is only for the tables whose labels name a version that is not here.
func ImportAll(ctx context.Context, r *repo.Repo, from io.Reader, o ImportOptions) (*Imported, error) {
	if o.Mode == Update || len(o.Key)+len(o.Types)+len(o.Skip)+len(o.Lookups) > 0 || o.Sheet+o.Removed+o.Source+o.Rejects != "" {
		return nil, o.Spell.Reword(setting.Errorf("%v, %v, %v, %v, %v, %v, %v, %v and %v are for the import of one table",
			setting.Update, setting.Removed, setting.Key, setting.Type, setting.Skip, setting.Sheet, setting.Lookup, setting.Rejects, setting.Source))
	}
	o.Mode = Replace
	if err := o.Check(); err != nil {
		return nil, err
	}
	data, done, err := seekable(r, from)
	if err != nil {
		return nil, err
	}
	defer done()
	return inWork(ctx, r, &o, func(w *repo.Work, who repo.Authorship) (*Imported, error) {
		job := &wholeImport{ImportOptions: o, work: w, who: who, data: data, result: Imported{DryRun: o.DryRun}}
		return &job.result, job.run(ctx)
	})
}

// A wholeImport is one ImportAll.
type wholeImport struct {
	ImportOptions
	work *repo.Work
	who  repo.Authorship
	data *io.SectionReader
	file *sqlitefile.Reader
	// edited are the imports of the tables that may have been edited.
	edited group
	// problems are the reasons to refuse the file that have been found.
	problems []error
	notes    []setting.Message
	result   Imported
}

var errNotWhole = errors.New("it is no export of all the tables, or has lost the table trail_label or trail_link, which say what it began as: import its tables one by one")

func (j *wholeImport) run(ctx context.Context) (err error) {
	if format, _ := formatToRead("", "", j.data); format != SQLite {
		return errors.New("it is not an SQLite file or a GeoPackage, as an export of all the tables is: name the table to import it into")
	}
	if j.file, err = sqlitefile.NewReader(ctx, grid.Input{Data: j.data, Path: j.Name}); err != nil {
		return err
	}
	defer j.file.Close()
	exported := j.file.Exported()
	if len(exported) == 0 {
		return errNotWhole
	}
	if err := j.refuseOtherSurvey(exported); err != nil {
		return err
	}
	j.noteOthers(exported)
	file, err := linked.Travelled(j.file)
	if errors.Is(err, linked.ErrNotLinked) {
		err = j.takeLabelled(ctx, exported)
	} else if err == nil {
		err = j.takeLinked(ctx, file)
	}
	j.result.Notes = append(j.result.Notes, j.Spell.Texts(j.notes)...)
	return err
}

// takeLabelled is for a file without a log, as release 0.4.0 wrote them, or one with revealed values. Each table is imported as under Replace.
func (j *wholeImport) takeLabelled(ctx context.Context, exported []sqlitefile.Exported) error {
	if !slices.ContainsFunc(exported, func(t sqlitefile.Exported) bool { return t.Origin != grid.Origin{} }) {
		return errNotWhole
	}
	if err := j.prepare(ctx, exported); err != nil {
		return err
	}
	if err := j.take(ctx); err != nil {
		return err
	}
	return j.finish(ctx)
}

// refuseOtherSurvey goes by the tables' identities, which no two databases share unless one is a copy of the other.
func (j *wholeImport) refuseOtherSurvey(exported []sqlitefile.Exported) error {
	records, err := origin.Recall(j.work.Metadata)
	if err != nil {
		return err
	}
	for _, t := range exported {
		if withID(j.work.Data.Catalog, t.ID) != nil || records.Export(t.Origin.Export) != nil {
			return nil
		}
		if h := labelledHash(t.Origin); !h.IsZero() && j.work.Repo.Store.Has(h) {
			return nil
		}
	}
	return errors.New("it was exported from another survey: none of its tables has ever been in this database")
}

func withID(catalog *table.Catalog, id table.ID) *table.Layout {
	at := slices.IndexFunc(catalog.Tables, func(l *table.Layout) bool { return l.ID == id })
	if at < 0 {
		return nil
	}
	return catalog.Tables[at]
}

// prepare lays each table that may have been edited over its base. It asks a question only of a file without problems.
func (j *wholeImport) prepare(ctx context.Context, exported []sqlitefile.Exported) (question error) {
	for _, t := range exported {
		if !j.file.Has(t.Name) {
			j.notes = append(j.notes, setting.Messagef("the file no longer has the table %s, which stays as it is", t.Name))
			continue
		}
		err := j.prepareTable(ctx, t, "")
		if q, asks := errors.AsType[*Question](err); asks && q.Kind == AskBase && j.Base != "" {
			err = j.prepareTable(ctx, t, j.Base)
		}
		if _, asks := errors.AsType[*Question](err); asks {
			question = cmp.Or(question, err)
		} else if err != nil {
			j.problems = append(j.problems, fmt.Errorf("%s: %w", t.Name, err))
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if len(j.problems) > 0 || question != nil {
		return cmp.Or(j.refusal(), question)
	}
	return nil
}

func (j *wholeImport) prepareTable(ctx context.Context, t sqlitefile.Exported, base string) (err error) {
	catalog := j.work.Data.Catalog
	l := cmp.Or(withID(catalog, t.ID), catalog.Table(t.Name))
	switch {
	case t.Origin.Export == "":
		return errors.New("it holds the rows of a view or a query, which belong to no table")
	case l == nil:
		return errors.New("it may have been edited, and the database has no such table now: drop it from the file, or import it by itself")
	}
	im := &importer{ImportOptions: j.ImportOptions, work: j.work, who: j.who, path: origin.FullPath(j.Name), result: Imported{Table: l.Name, DryRun: j.DryRun}}
	if im.opened, err = j.file.Table(t.Name); err != nil {
		return err
	}
	im.Format = SQLite
	im.Base = base
	im.Ignore = slices.DeleteFunc(forTable(j.Ignore, t.Name), func(name string) bool { return findHeading(im.opened.Names, name) < 0 })
	im.SameAs = j.sameAs(t.Name)
	defer im.release()
	if err = im.prepare(ctx, j.data); err == nil || im.sheet != nil && im.sheet.bad.any() {
		j.edited = append(j.edited, im)
	}
	if q, ok := errors.AsType[*Question](err); ok {
		j.qualify(q, t.Name)
	}
	return err
}

// release frees what a prepared import holds only to read its file. Its rows' numbers go too, which nobody sees in SQL.
func (im *importer) release() {
	im.close()
	if im.laid != nil {
		im.laid.odd = nil
		im.laid.newRows = nil
	}
}

// forTable returns the names that start with this table's, without that, and all the names as they are.
func forTable(names []string, name string) (own []string) {
	for _, other := range names {
		rest, _ := strings.CutPrefix(other, name+".")
		own = append(own, rest)
	}
	return own
}

// sameAs returns what the user has said of one table's earlier saves.
func (j *wholeImport) sameAs(name string) string {
	own := slices.DeleteFunc(forTable(splitSaves(j.SameAs), saveTable(name)), func(id string) bool { return strings.Contains(id, ".") })
	return strings.Join(own, ",")
}

// saveTable is a table's name as an answer has it, without the characters that divide answers or that a shell reads.
func saveTable(name string) string { return url.QueryEscape(name) }

// qualify makes a table's question one about the file. Each answer keeps those for the other tables.
func (j *wholeImport) qualify(q *Question, name string) {
	q.Why = name + ": " + q.Why
	prefix := saveTable(name) + "."
	others := slices.DeleteFunc(splitSaves(j.SameAs), func(id string) bool { return strings.HasPrefix(id, prefix) })
	for i, c := range q.Choices {
		if c.Answer.Base != "" {
			q.Choices[i].Text += ", and so for any other edited table whose version is not here"
		}
		if c.Answer.SameAs == "" {
			continue
		}
		answers := slices.Clone(others)
		for _, id := range splitSaves(c.Answer.SameAs) {
			answers = append(answers, prefix+id)
		}
		q.Choices[i].Answer.SameAs = strings.Join(answers, ",")
	}
}

func (j *wholeImport) take(ctx context.Context) (err error) {
	isLarge := slices.ContainsFunc(j.edited, func(im *importer) bool { return im.laid.edits() > mostListed })
	hasEdits := slices.ContainsFunc(j.edited, func(im *importer) bool { return im.laid.edits() > 0 })
	if hasEdits && (!isLarge || !j.edited.hasBadRows()) {
		j.result.Conflicts, err = j.edited.take(ctx)
	}
	return cmp.Or(j.refusal(), err)
}

// refusal lists the problems and the bad rows of all tables. It is nil if there are none.
func (j *wholeImport) refusal() error {
	problems := slices.DeleteFunc(j.problems, func(err error) bool { return errors.Is(err, errTooManyBad) })
	for _, im := range j.edited {
		for _, row := range im.sheet.bad.rows {
			problems = append(problems, fmt.Errorf("%s: %w", im.table.Name, row.err))
		}
	}
	return listProblems(problems)
}

// noteOthers tells of the tables that were added to the file.
func (j *wholeImport) noteOthers(exported []sqlitefile.Exported) {
	others := slices.DeleteFunc(slices.Clone(j.file.Tables), func(name string) bool {
		isView := slices.ContainsFunc(j.work.Data.Catalog.Views, func(v table.View) bool { return v.Name == name }) // which a copy makes a table
		return isView || slices.ContainsFunc(exported, func(t sqlitefile.Exported) bool { return table.Fold(t.Name) == table.Fold(name) })
	})
	if len(others) > 0 {
		j.notes = append(j.notes, setting.Messagef("passed over %s, which the export didn't have: import such a table by itself", some(others)))
	}
}

func (j *wholeImport) finish(ctx context.Context) error {
	all := &j.result
	for _, im := range j.edited {
		im.result.Conflicts = all.Conflicts
		if err := im.finish(ctx); err != nil {
			return err
		}
		all.include(&im.result, im.laid.edits() > 0)
	}
	return nil
}
