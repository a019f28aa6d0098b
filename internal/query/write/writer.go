// Package write changes rows as SQL does: it coerces values, enforces every constraint, and carries out the actions
// of foreign keys. It leaves undoing to its caller, who drops the editor after an error.
package write

import (
	"context"

	"tabletrail/internal/data/table"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/repo"
)

// Rules say how strictly a Writer treats constraints.
type Rules struct {
	// Merging lets a row go on breaking a constraint that it broke before, so that it can be mended step by step.
	Merging bool
	// Deferring treats every foreign key as deferred.
	Deferring bool
	// NoActions carries out no action of a foreign key.
	NoActions bool
	// Chance is what defaults draw from.
	Chance *lite.Chance
}

// A Writer makes the changes of one statement. It is not safe for concurrent use.
type Writer struct {
	work    *repo.Work
	inserts *repo.Inserts

	ctx      context.Context
	editor   *table.Editor
	rules    Rules
	tables   map[string]*Table
	orphans  []orphanRow
	depth    int // of actions within actions
	followed *Followed
}

// For returns a writer for a statement that runs under ctx, and changes the tables of a working set in an editor.
func For(ctx context.Context, work *repo.Work, editor *table.Editor, inserts *repo.Inserts, rules Rules) *Writer {
	w := New(ctx, editor, rules)
	w.work = work
	w.inserts = inserts
	return w
}

// New returns a writer that only checks rows.
func New(ctx context.Context, editor *table.Editor, rules Rules) *Writer {
	return &Writer{ctx: ctx, editor: editor, rules: rules, tables: map[string]*Table{}}
}

// Table returns the named table.
func (w *Writer) Table(name string) (*Table, error) {
	if t := w.tables[name]; t != nil {
		return t, nil
	}
	rows, err := w.editor.Table(name)
	if err != nil {
		return nil, err
	}
	t := &Table{Rows: rows, writer: w, row: rows.NewRow()}
	if t.checker, err = w.editor.Checker(name); err != nil {
		return nil, err
	}
	for _, link := range w.editor.Catalog().Links() {
		if link.Child == rows.Layout {
			t.referring = append(t.referring, link.ChildColumns...)
			t.mayCascade = t.mayCascade || !w.rules.NoActions && link.ActsOnDelete()
		}
		if link.Child == rows.Layout && link.Broken == nil && !link.ActsOnDelete() {
			t.clearedByHand = append(t.clearedByHand, link)
		}
		if link.Target == rows.Layout {
			t.referred = append(t.referred, link.TargetColumns...)
			t.hasActions = t.hasActions || !w.rules.NoActions && link.OnDelete+link.OnUpdate != ""
		}
	}
	w.tables[name] = t
	return t, nil
}
