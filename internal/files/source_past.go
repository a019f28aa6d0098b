package files

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Each import of a source leaves a field in its commit, with the rows in which its download differed from the last. Those
// fields add up to the last download, on any laptop. An import that has been taken back leaves its field out of the sum.

// A download is what such a field says. The field's two trees have the rows that were added or changed, and those that went.
type download struct {
	// Import is the ID of its history.Import.
	Import string `json:"import"`
	Source string `json:"source"`
	// Part names a repeat, and is empty for the form itself. IsNewTable says that it made the table, so earlier fields no longer count.
	Part       string `json:"part,omitempty"`
	IsNewTable bool   `json:"new_table,omitempty"`
	// Options are set for the form itself.
	Options sourceOptions `json:"options,omitzero"`
	// Headings has the column of every heading that the part has ever had.
	Headings map[string]table.ID `json:"headings"`
	// Brought names the columns in which it had a value that the last one lacked. A commit must show some of each.
	Brought map[table.ID]string `json:"brought,omitempty"`
	// Schema is that of the trees.
	Schema table.Schema `json:"schema"`

	trees []chunk.Hash
}

// sourceOptions are the ImportOptions that a source remembers.
type sourceOptions struct {
	Mode       Mode              `json:"mode,omitempty"`
	Types      map[string]string `json:"types,omitempty"`
	Columns    map[string]string `json:"columns,omitempty"`
	Ignore     []string          `json:"ignore,omitempty"`
	Null       []string          `json:"null,omitempty"`
	Decimal    string            `json:"decimal,omitempty"`
	Dates      string            `json:"dates,omitempty"`
	Thousands  string            `json:"thousands,omitempty"`
	Encoding   string            `json:"encoding,omitempty"`
	Separator  byte              `json:"separator,omitempty"`
	Quotes     grid.Quotes       `json:"quotes,omitempty"`
	HeaderLine int64             `json:"header_line,omitempty"`
	Sheet      string            `json:"sheet,omitempty"`
	Verbatim   bool              `json:"verbatim,omitempty"`
}

func optionsOf(o *ImportOptions) sourceOptions {
	return sourceOptions{Mode: o.Mode, Types: o.Types, Columns: o.Columns, Ignore: o.Ignore, Null: o.Null, Decimal: o.Decimal, Dates: o.Dates,
		Thousands: o.Thousands, Encoding: o.Encoding, Separator: o.Separator, Quotes: o.Quotes, HeaderLine: o.HeaderLine, Sheet: o.Sheet, Verbatim: o.Verbatim}
}

// byHeading names by its heading each column that the options name by its number, since the next download may have more.
func (s sourceOptions) byHeading(headings []string) sourceOptions {
	named := func(name string) string {
		if n, err := strconv.Atoi(name); err == nil && n >= 1 && n <= len(headings) && findHeading(headings, name) < 0 {
			return headings[n-1]
		}
		return name
	}
	pairs := func(old map[string]string) map[string]string {
		all := map[string]string{}
		for name, to := range old {
			all[named(name)] = to
		}
		return all
	}
	var ignored []string
	for _, name := range s.Ignore {
		ignored = joinLists(ignored, []string{named(name)})
	}
	s.Ignore = ignored
	s.Columns = pairs(s.Columns)
	s.Types = pairs(s.Types)
	return s
}

// addTo fills in what the user has left open, and adds to the lists. A heading that is now given a column is no longer left out.
func (s sourceOptions) addTo(o *ImportOptions) {
	isNamed := func(heading string) bool { return o.Columns[heading] != "" }
	o.Ignore = joinLists(slices.DeleteFunc(slices.Clone(s.Ignore), isNamed), o.Ignore)
	o.Null = joinLists(s.Null, o.Null)
	o.Types = joinMaps(s.Types, o.Types)
	o.Columns = joinMaps(s.Columns, o.Columns)
	o.Mode = cmp.Or(o.Mode, s.Mode)
	o.Decimal = cmp.Or(o.Decimal, s.Decimal)
	o.Dates = cmp.Or(o.Dates, s.Dates)
	o.Thousands = cmp.Or(o.Thousands, s.Thousands)
	o.Encoding = cmp.Or(o.Encoding, s.Encoding)
	o.Separator = cmp.Or(o.Separator, s.Separator)
	o.Quotes = cmp.Or(o.Quotes, s.Quotes)
	o.HeaderLine = cmp.Or(o.HeaderLine, s.HeaderLine)
	o.Sheet = cmp.Or(o.Sheet, s.Sheet)
	o.Verbatim = o.Verbatim || s.Verbatim
}

func joinLists[T comparable](old, more []T) []T {
	return slices.Concat(old, slices.DeleteFunc(slices.Clone(more), func(item T) bool { return slices.Contains(old, item) }))
}

func joinMaps(old, more map[string]string) map[string]string {
	all := map[string]string{}
	maps.Copy(all, old)
	maps.Copy(all, more)
	return all
}

// A sourcePast is what the history says of one part of a source.
type sourcePast struct {
	table     table.ID
	downloads []*download
	last      *download
}

// recallSource returns the pasts of a source's parts. A curator who turns rows down has decided on them, so they stay
// downloaded.
func recallSource(w *repo.Work, name string) (map[string]*sourcePast, error) {
	fields, err := w.Recorded(history.TagDownload)
	if len(fields) == 0 {
		return nil, err
	}
	undone, err := w.Recorded(history.TagImportUndone)
	if err != nil {
		return nil, err
	}
	pasts := map[string]*sourcePast{}
	for _, f := range fields {
		d := &download{trees: f.Trees}
		if err := json.Unmarshal(f.Bytes, d); err != nil || len(f.Trees) != 2 {
			return nil, fmt.Errorf("%w: the record of a download", chunk.ErrCorrupt)
		}
		if table.Fold(d.Source) != table.Fold(name) || slices.ContainsFunc(undone, func(u history.Field) bool { return string(u.Bytes) == d.Import }) {
			continue
		}
		past := pasts[d.Part]
		if past == nil || past.table != f.Table || d.IsNewTable {
			past = &sourcePast{table: f.Table}
			pasts[d.Part] = past
		}
		past.downloads = append(past.downloads, d)
		past.last = d
	}
	return pasts, nil
}

// loadLastDownload makes that the base. At first there is none, unless the user has named a revision.
func (im *importer) loadLastDownload(ctx context.Context) (err error) {
	f := im.feed
	f.rows = im.work.Repo.Env.Trees.Open(chunk.Hash{})
	im.base = base{rows: f.rows}
	if f.past == nil && im.Base != "" {
		im.base.rows = im.table.Rows
		if im.base.record, err = im.chooseBase(ctx, nil); err == nil {
			err = im.loadBase(ctx)
		}
		im.base.record = nil // the next download must not take this one for a save of that revision
		return err
	}
	for i := 0; f.past != nil && i < len(f.past.downloads); i++ {
		f.earlier = append(f.earlier, f.rows.Root())
		if f.rows, err = im.withDownload(ctx, f.rows, f.past.downloads[i]); errors.Is(err, table.ErrRekey) {
			return fmt.Errorf("%s has got a key that the earlier downloads of %s don't fit (%w): begin a source with another name", im.table.Name, im.Source, err)
		} else if err != nil {
			return err
		}
	}
	im.base.rows = f.rows
	return nil
}

// treesOf returns a download's trees in the table's present layout.
func (im *importer) treesOf(ctx context.Context, d *download) (written, gone tree.Tree, err error) {
	then, err := table.Compile(d.Schema)
	if err != nil {
		return written, gone, err
	}
	env := im.work.Repo.Env
	written, writtenErr := env.CarryWithDefaults(ctx, table.Table{Layout: then, Rows: env.Trees.Open(d.trees[0])}, im.table.Layout)
	gone, goneErr := env.CarryWithDefaults(ctx, table.Table{Layout: then, Rows: env.Trees.Open(d.trees[1])}, im.table.Layout)
	return written, gone, errors.Join(writtenErr, goneErr)
}

func (im *importer) withDownload(ctx context.Context, rows tree.Tree, d *download) (tree.Tree, error) {
	written, gone, err := im.treesOf(ctx, d)
	if err != nil || rows.Root().IsZero() {
		return written, err
	}
	return applyChanges(ctx, rows, tree.Diff(gone, written), func(tree.Change) bool { return true })
}

// applyChanges gives some rows the new side of the wanted changes.
func applyChanges(ctx context.Context, rows tree.Tree, changes tree.Changes, wanted func(tree.Change) bool) (tree.Tree, error) {
	return rows.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		for c, err := range changes {
			if (err != nil || wanted(c)) && !yield(tree.Edit{Key: c.Key, Value: c.New, Delete: c.New == nil}, err) {
				return
			}
		}
	})
}

// recordDownload tells the next commit what is new in a download, if anything is.
func (im *importer) recordDownload(ctx context.Context, d *draft) error {
	f := im.feed
	if f.past != nil && f.rows.Root() == d.rows.Root() && maps.Equal(f.next.Headings, f.past.last.Headings) && f.next.Options.equal(f.past.last.Options) {
		return nil
	}
	none := d.env.Trees.Open(chunk.Hash{})
	written, writtenErr := applyChanges(ctx, none, tree.Diff(f.rows, d.rows), func(c tree.Change) bool { return c.New != nil })
	gone, goneErr := applyChanges(ctx, none, tree.Diff(d.rows, f.rows), func(c tree.Change) bool { return c.Old == nil })
	l := d.layout
	f.next.Import = origin.NewID()
	f.next.Schema = table.Schema{ID: l.ID, Name: l.Name, Columns: l.Columns, Key: l.Key, Rekeyed: l.Rekeyed, Pinned: l.Pinned}
	broughtErr := f.noteBrought(d)
	text, err := json.Marshal(f.next)
	if err := errors.Join(writtenErr, goneErr, broughtErr, err); err != nil {
		return err
	}
	im.work.Facts = im.work.Facts.With(history.Field{Tag: history.TagDownload, Table: l.ID, Bytes: text, Trees: []chunk.Hash{written.Root(), gone.Root()}})
	return im.work.RecordImport(history.Import{Table: l.ID, ID: f.next.Import})
}

func (f *feed) noteBrought(d *draft) error {
	f.next.Brought = map[table.ID]string{}
	given := d.given()
	for change, err := range tree.Diff(f.rows, d.rows) {
		before, after, _, decodeErr := decodeChange(d.layout, change, d.rows)
		if err = cmp.Or(err, decodeErr); err != nil || len(f.next.Brought) == len(given) {
			return err
		}
		for _, i := range given {
			if after != nil && !after[i].IsNull() && (before == nil || !before[i].Equal(after[i])) {
				f.next.Brought[d.layout.Columns[i].ID] = d.layout.Columns[i].Name
			}
		}
	}
	return nil
}

func (s sourceOptions) equal(other sourceOptions) bool {
	first, _ := json.Marshal(s) // it holds only strings and numbers
	second, _ := json.Marshal(other)
	return bytes.Equal(first, second)
}

// askOlderDownload returns a Question if a download brings nothing but what earlier ones had, and later ones changed.
func (im *importer) askOlderDownload(ctx context.Context, d *draft) error {
	if im.feed == nil || im.feed.past == nil || im.SameAs == SameAsNone || d.Added > 0 || d.edits() == 0 {
		return nil
	}
	if d.deletes && slices.Contains(im.feed.earlier, d.rows.Root()) {
		return im.olderDownload(nil)
	}
	columns := slices.DeleteFunc(d.given(), func(i int) bool { return d.layout.Columns[i].Type.Kind == value.KindFile })
	earlier := map[uint64]bool{}
	var values []value.Value
	for _, past := range im.feed.past.downloads {
		written, _, err := im.treesOf(ctx, past)
		if err == nil {
			err = eachRow(ctx, d.layout, written, func(row *table.Row, _ []byte) error {
				values = row.AppendValues(values[:0])
				earlier[contentHash(values, columns)] = true
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	rows, err := d.describePutBack(columns, earlier)
	if rows == nil || err != nil {
		return err
	}
	return im.olderDownload(rows)
}

func (im *importer) olderDownload(rows []string) error {
	why := fmt.Sprintf("the download may be older than the last of %s, since it only puts rows back as earlier ones had them", im.Source)
	return &Question{Kind: AskRepeat, Why: why, Rows: rows, Choices: []Choice{{Text: "It is the newest download", Answer: Answer{SameAs: SameAsNone}}}}
}

// describePutBack describes the first rows that the draft changes in some columns, if it gives them all earlier values.
func (d *draft) describePutBack(columns []int, earlier map[uint64]bool) (rows []string, err error) {
	for change, err := range tree.Diff(d.base, d.rows) {
		before, after, _, decodeErr := decodeChange(d.layout, change, d.rows)
		switch err = cmp.Or(err, decodeErr); {
		case err != nil:
			return nil, err
		case after == nil || before == nil || contentHash(before, columns) == contentHash(after, columns):
		case !earlier[contentHash(after, columns)]:
			return nil, nil
		case len(rows) < mostShown:
			rows = append(rows, origin.Describe(d.layout, after))
		}
	}
	return rows, nil
}
