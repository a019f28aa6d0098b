package query

import (
	"context"
	"slices"

	"tabletrail/internal/data/lineage"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo/inspect"
	"tabletrail/internal/storage/chunk"
)

const diffColumns = "table_name row_key column_name change old_value new_value"

// diffRows lists a row for each changed cell, each added or deleted row, and each change of a schema.
func diffRows(ctx context.Context, s *State, given []value.Value, emit emitter) (err error) {
	args, work := given[len(given)-3:], *s.Work
	if work.Data, err = s.Editor.Clone().Snapshot(ctx); err != nil {
		return err
	}
	diff, err := inspect.Between(ctx, &work, textArgument(args[0], "HEAD"), textArgument(args[1], inspect.Working))
	if err == nil && !args[2].IsNull() {
		err = diff.Only(textArgument(args[2], ""))
	}
	for i := 0; err == nil && i < len(diff.Tables); i++ {
		err = tableDiffRows(ctx, diff.Tables[i], emit)
	}
	return err
}

func tableDiffRows(ctx context.Context, t inspect.TableDiff, emit emitter) error {
	name := value.Text(t.Layout().Name)
	null := value.Value{}
	changes := t.SchemaChanges()
	if t.Kind() != inspect.Changed {
		changes = append(changes, string(t.Kind())+" table")
	}
	for _, change := range changes {
		if err := emit(name, null, null, value.Text("schema"), null, value.Text(change)); err != nil {
			return err
		}
	}
	for row, err := range t.Each(ctx) {
		if err != nil {
			return err
		}
		key := value.TextBytes(value.AppendJSONArray(nil, row.Key))
		kind := value.Text(string(row.Kind()))
		switch row.Kind() {
		case inspect.Added:
			err = emit(name, key, null, kind, null, value.TextBytes(row.AppendJSON(nil, row.New)))
		case inspect.Deleted:
			err = emit(name, key, null, kind, value.TextBytes(row.AppendJSON(nil, row.Old)))
		case inspect.Changed:
			for n := 0; err == nil && n < len(row.Columns); n++ {
				i := row.Columns[n]
				err = emit(name, key, value.Text(row.Layout.Columns[i].Name), kind, row.Old[i], row.New[i])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rowHistory returns trail_history_TABLE: the table's columns, and then what each commit did to the row.
func rowHistory(l *table.Layout) *Virtual {
	var columns []VirtualColumn
	for i, c := range l.Columns {
		columns = append(columns, VirtualColumn{Name: c.Name, Type: c.Type, Collate: c.Collate, Searchable: l.InKey(i)})
	}
	for _, c := range slices.Concat(untyped("commit_change"), commitColumns("commit_"), untyped("commit_standing")) {
		for l.Position(c.Name) >= 0 {
			c.Name += "_"
		}
		columns = append(columns, c)
	}
	return listing(columns, (&lineageCache{layout: l}).rows)
}

// A lineageCache keeps a table's lineage from one reading to the next, since a join reads once for each key.
type lineageCache struct {
	layout  *table.Layout
	head    chunk.Hash
	lineage *lineage.Lineage
}

func (p *lineageCache) rows(ctx context.Context, s *State, given []value.Value, emit emitter) error {
	followed, err := p.follow(s)
	if followed == nil {
		return err
	}
	sources := table.MatchColumns(followed.Layout, p.layout)
	key := []value.Value(nil)
	if table.NewConverter(followed.Layout, p.layout).SameKeys() {
		for _, i := range p.layout.KeyColumns {
			if given[i].IsNull() {
				break
			}
			key = append(key, given[i])
		}
	}
	var row []value.Value
	return inspect.EachEvent(ctx, s.Work, s.Work.Head, followed, key, func(e inspect.Event) error {
		values := e.New
		if values == nil {
			values = e.Old
		}
		row = row[:0]
		for i, source := range sources {
			row = append(row, value.Value{})
			if source >= 0 {
				row[i] = lineage.Retyped(values[source], followed.Layout.Columns[source].Type, p.layout.Columns[i].Type)
			}
		}
		row = append(commitValues(append(row, value.Text(string(e.Kind()))), e.Commit), standingValue(e.Standing))
		return emit(row...)
	})
}

// follow returns the lineage of the table, or nil if no commit has it yet.
func (p *lineageCache) follow(s *State) (*lineage.Lineage, error) {
	g, head := s.Work.Repo.Graph, s.Work.Head
	if p.head == head.Hash {
		return p.lineage, nil
	}
	committed, err := g.Catalog(head)
	if err != nil {
		return nil, err
	}
	now := s.Editor.Catalog()
	source := table.MatchTables(committed, now)[now.Position(p.layout.Name)]
	if source < 0 {
		return nil, nil
	}
	followed, err := lineage.Of(g, head, committed.Tables[source].Name)
	if err == nil {
		p.head = head.Hash
		p.lineage = followed
	}
	return followed, err
}
