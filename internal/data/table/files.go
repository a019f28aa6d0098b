package table

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A BlobKeeper stores a blob's bytes outside the tables, and returns the FILE cell that stands for them.
type BlobKeeper func(ctx context.Context, blob []byte) (value.Value, error)

// Fit is Type.Coerce for a value that a person writes: a blob also fits a FILE, since this laptop then sends its bytes.
// A merge uses Coerce alone, as nobody would send them. For a PRIVATE column, Fit seals the value.
func (env *Env) Fit(ctx context.Context, t value.Type, v value.Value) (value.Value, error) {
	if err := t.Plain().KeepsDigits(v); err != nil {
		return value.Value{}, err
	}
	if t.Kind == value.KindPrivate {
		return env.seal(t, v)
	}
	if NeedsFit(v, t) && env.KeepBlob != nil {
		return env.KeepBlob(ctx, v.Bytes())
	}
	return t.Coerce(v)
}

// FitNew is Fit for what a statement writes. Only a FILE column has a file sent and kept. So it refuses a file's cell in
// a BLOB, where it would pass for the bytes, and in any other column if that would lose the file.
func (env *Env) FitNew(ctx context.Context, t value.Type, v value.Value) (value.Value, error) {
	isText := v.Class() == value.ClassText
	if t.Kind == value.KindFile || !isText && v.Class() != value.ClassBlob {
		return env.Fit(ctx, t, v)
	}
	for _, f := range value.FilesIn(v.Bytes()) {
		refused := isText && t.Kind == value.KindBlob
		if !refused && env.NeedsCell != nil {
			var err error
			if refused, err = env.NeedsCell(f); err != nil {
				return v, err
			}
		}
		if refused {
			return v, &value.MisfitError{Value: f.String(), Type: t, Why: "an attached file is kept and sent only if its column is a FILE"}
		}
	}
	fitted, err := env.Fit(ctx, t, v)
	if !isText || err != nil {
		return fitted, err
	}
	return fitted, t.KeepsTime(v.Bytes(), fitted)
}

// CheckFilesKept asks FitNew about the cells of each FILE column that a conversion gives another type.
func (env *Env) CheckFilesKept(ctx context.Context, c *Converter, rows tree.Tree) error {
	row := c.From.NewRow()
	for to, from := range c.Sources {
		column := c.To.Columns[to]
		if from < 0 || c.From.Columns[from].Type.Kind != value.KindFile || column.Type.Kind == value.KindFile {
			continue
		}
		cursor := rows.Cursor()
		for cursor.Next() {
			if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
				return err
			}
			if _, err := env.FitNew(ctx, column.Type, row.Column(from)); err != nil {
				return fmt.Errorf("%s, %s, column %s: %w", c.To.Name, c.From.DescribeKey(cursor.Key()), column.Name, err)
			}
		}
		if err := cursor.Err(); err != nil {
			return err
		}
	}
	return nil
}

// NeedsFit reports whether Fit would store a value's bytes as a file, or seal it. Coerce does neither.
func NeedsFit(v value.Value, t value.Type) bool {
	return t.Kind == value.KindFile && v.Class() == value.ClassBlob || t.Kind == value.KindPrivate && !v.IsNull() && !value.LooksSealed(v)
}

// ColumnsOf returns the positions of the columns of a kind.
func (l *Layout) ColumnsOf(kind value.Kind) (columns []int) {
	for i, c := range l.Columns {
		if c.Type.Kind == kind {
			columns = append(columns, i)
		}
	}
	return columns
}

// Uses reports whether any column is of a kind.
func (c *Catalog) Uses(kind value.Kind) bool {
	return slices.ContainsFunc(c.Tables, func(l *Layout) bool { return len(l.ColumnsOf(kind)) > 0 })
}

// A WrittenCell is a value that a table has gained. It is valid until the next one.
type WrittenCell struct {
	Table  *Layout
	Column int
	Value  value.Value
}

// Written yields the values, NULL aside, that the columns of a kind have in to, and didn't have in from. All those
// of a column that was of another kind count.
func Written(ctx context.Context, from, to Snapshot, kind value.Kind) iter.Seq2[WrittenCell, error] {
	return func(yield func(WrittenCell, error) bool) {
		for i, source := range MatchTables(from.Catalog, to.Catalog) {
			now := to.At(i)
			was := Table{Layout: now.Layout, Rows: to.Env.Trees.Open(zeroRoot)}
			if source >= 0 && keepsKind(from.At(source).Layout, now.Layout, kind) {
				was = from.At(source)
			}
			if !writtenIn(ctx, was, now, kind, yield) {
				return
			}
		}
	}
}

// keepsKind reports whether each column of a kind is new, or was of that kind before.
func keepsKind(from, to *Layout, kind value.Kind) bool {
	sources := MatchColumns(from, to)
	return !slices.ContainsFunc(to.ColumnsOf(kind), func(i int) bool {
		return sources[i] >= 0 && from.Columns[sources[i]].Type.Kind != kind
	})
}

func writtenIn(ctx context.Context, was, now Table, kind value.Kind, yield func(WrittenCell, error) bool) bool {
	columns := now.ColumnsOf(kind)
	if len(columns) == 0 {
		return true
	}
	sources := MatchColumns(was.Layout, now.Layout)
	before, after := was.NewRow(), now.NewRow()
	for change, err := range tree.Diff(was.Rows, now.Rows) {
		if err == nil {
			err = resetBoth(ctx, change, before, after)
		}
		if err != nil {
			yield(WrittenCell{}, err)
			return false
		}
		if change.New == nil {
			continue
		}
		for _, i := range columns {
			v := after.Column(i)
			kept := change.Old != nil && sources[i] >= 0 && before.Column(sources[i]).Equal(v)
			if !kept && !v.IsNull() && !yield(WrittenCell{Table: now.Layout, Column: i, Value: v}, nil) {
				return false
			}
		}
	}
	return true
}

func resetBoth(ctx context.Context, change tree.Change, before, after *Row) (err error) {
	if change.Old != nil {
		err = before.Reset(change.Key, change.Old)
	}
	if change.New != nil && err == nil {
		err = after.Reset(change.Key, change.New)
	}
	if err != nil {
		return err
	}
	return ctx.Err()
}
