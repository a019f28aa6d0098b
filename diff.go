package tabletrail

import (
	"context"
	"iter"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo/inspect"
)

// Working is the revision that stands for the working set in Diff and Blame, as the empty one does.
const Working = inspect.Working

// A ChangeKind says what happened to a row, a table or a view.
type ChangeKind string

// The kinds of change.
const (
	Added   = ChangeKind(inspect.Added)
	Changed = ChangeKind(inspect.Changed)
	Deleted = ChangeKind(inspect.Deleted)
)

// A Diff is what changed between two versions. Its rows are read only when they are asked for.
type Diff struct {
	Tables []*TableDiff
	Views  []ViewDiff

	found  *inspect.Diff
	differ differ
}

// A ViewDiff is a view that was added, changed or deleted.
type ViewDiff struct {
	Name string     `json:"view"`
	Kind ChangeKind `json:"change"`
}

// A TableDiff is one table whose schema or rows differ.
type TableDiff struct {
	// Schema is the later one, unless the table was deleted.
	Schema *Schema
	Kind   ChangeKind

	found inspect.TableDiff
	env   *table.Env
}

// A RowDiff is one row before and after.
type RowDiff struct {
	Schema *Schema
	Kind   ChangeKind
	// Key has the values of the key's columns. In a table without a key, it has the row's ID as one blob.
	Key []Value
	// Old and New have a value for each column, or are nil where there is no row.
	Old, New []Value
	// Columns are the positions of the cells that differ, if the row was Changed.
	Columns []int

	found *inspect.RowDiff
}

// A Summary is one table's changes in brief.
type Summary struct {
	Table string     `json:"table"`
	Kind  ChangeKind `json:"change"`
	// Schema says in words what changed in the table's declaration.
	Schema []string `json:"schema"`
	Counts
}

// Counts are numbers of rows, and of the cells that differ in the changed ones.
type Counts struct {
	Added   int64 `json:"added"`
	Changed int64 `json:"changed"`
	Deleted int64 `json:"deleted"`
	Cells   int64 `json:"cells"`
}

// Diff compares two revisions, either of which may be Working.
func (s *State) Diff(ctx context.Context, from, to string) (*Diff, error) {
	return differ{s.db.repo.Env}.of(inspect.Between(ctx, s.work, from, to))
}

// Show returns a revision's commit, and what that changed from its first parent.
func (s *State) Show(ctx context.Context, revision string) (Commit, *Diff, error) {
	c, err := s.work.Resolve(revision)
	if err != nil {
		return Commit{}, nil, err
	}
	diff, err := differ{s.db.repo.Env}.of(inspect.Commit(ctx, s.work.Repo.Graph, c))
	if err != nil {
		return Commit{}, nil, err
	}
	marker, err := s.nameMarker()
	if err != nil {
		return Commit{}, nil, err
	}
	return marker.commitOf(c), diff, nil
}

// DiffFromBase returns what a revision has changed since it parted from another, such as the branch that it is to be merged into.
func (s *State) DiffFromBase(ctx context.Context, other, revision string) (*Diff, error) {
	head, err := s.work.Resolve(revision)
	if err != nil {
		return nil, err
	}
	otherHead, err := s.work.Resolve(other)
	if err != nil {
		return nil, err
	}
	base, err := s.work.Repo.Graph.Ancestry(otherHead).FirstBase(head)
	if err != nil {
		return nil, err
	}
	return differ{s.db.repo.Env}.of(inspect.Commits(ctx, s.work.Repo.Graph, base, head))
}

// Diff compares the snapshot with a later one of the same DB.
func (s *Snapshot) Diff(ctx context.Context, later *Snapshot) (*Diff, error) {
	return differ{s.data.Env}.of(inspect.Snapshots(ctx, s.data, later.data))
}

// A differ makes Diffs that show the private values which one laptop can read.
type differ struct{ env *table.Env }

func (d differ) of(found *inspect.Diff, err error) (*Diff, error) {
	if err != nil {
		return nil, err
	}
	return d.wrap(found), nil
}

func (d differ) wrap(found *inspect.Diff) *Diff {
	tables := seq.Map(found.Tables, func(t inspect.TableDiff) *TableDiff {
		return &TableDiff{Schema: schemaOf(t.Layout()), Kind: ChangeKind(t.Kind()), found: t, env: d.env}
	})
	return &Diff{Tables: tables, Views: seq.Map(found.Views, viewDiffOf), found: found, differ: d}
}

func viewDiffOf(v inspect.ViewDiff) ViewDiff { return ViewDiff{Name: v.Name, Kind: ChangeKind(v.Kind)} }

// Only returns the part about the table that has this name in either version. The error wraps ErrNoTable.
func (d *Diff) Only(table string) (*Diff, error) {
	narrow := *d.found
	narrow.Tables = slices.Clone(narrow.Tables)
	return d.differ.of(&narrow, narrow.Only(table))
}

// WithoutMoves returns a diff of the same tables that has only the rows which were added or deleted. A row that got
// another key is neither.
func (d *Diff) WithoutMoves() *Diff { return d.differ.wrap(d.found.WithoutMoves()) }

// Summarize counts the changes of every table. It reads no row of a table that was added or deleted whole.
func (d *Diff) Summarize(ctx context.Context) ([]Summary, error) {
	summaries, err := d.found.Summarize(ctx)
	return seq.Map(summaries, summaryOf), err
}

func summaryOf(s inspect.Summary) Summary {
	return Summary{Table: s.Table, Kind: ChangeKind(s.Kind), Schema: s.Schema, Counts: Counts(s.Counts)}
}

// Count adds one row, for a caller that reads them all anyway.
func (c *Counts) Count(row *RowDiff) { (*inspect.Counts)(c).Count(row.found) }

// SchemaChanges says in words how the table's declaration changed. It is empty for a table that was added or deleted.
func (t *TableDiff) SchemaChanges() []string { return t.found.SchemaChanges() }

// DroppedColumns names the columns that a Changed table has lost.
func (t *TableDiff) DroppedColumns() []string {
	if t.Kind != Changed {
		return nil
	}
	var names []string
	kept := table.MatchColumns(t.found.From, t.found.To)
	for i, c := range t.found.From.Columns {
		if !slices.Contains(kept, i) {
			names = append(names, c.Name)
		}
	}
	return names
}

// Rows yields the changed rows in key order. Each is valid only until the next. An error ends the sequence.
func (t *TableDiff) Rows(ctx context.Context) iter.Seq2[*RowDiff, error] {
	return func(yield func(*RowDiff, error) bool) {
		row := &RowDiff{Schema: t.Schema}
		for found, err := range t.found.Each(ctx) {
			if err != nil {
				yield(nil, err)
				return
			}
			row.set(t.env, found)
			if !yield(row, nil) {
				return
			}
		}
	}
}

func (r *RowDiff) set(env *table.Env, found *inspect.RowDiff) {
	r.found = found
	r.Kind = ChangeKind(found.Kind())
	r.Key = publicValues(r.Key, found.Key)
	r.Old = shownValues(env, found.Layout, r.Old, found.Old)
	r.New = shownValues(env, found.Layout, r.New, found.New)
	r.Columns = found.Columns
}

// AppendJSON appends an object with the fields change, key, old and new. The last two hold the cells that differ, or
// all cells of a row that was added or deleted.
func (r *RowDiff) AppendJSON(dst []byte) []byte {
	dst = append(dst, `{"change":"`...)
	dst = append(dst, r.Kind...)
	dst = value.AppendJSONArray(append(dst, `","key":`...), r.found.Key)
	was, now := r.found.Old, r.found.New
	if slices.ContainsFunc(was, value.LooksSealed) {
		was = storedValues(r.Old)
	}
	if slices.ContainsFunc(now, value.LooksSealed) {
		now = storedValues(r.New)
	}
	dst = r.found.AppendJSON(append(dst, `,"old":`...), was)
	dst = r.found.AppendJSON(append(dst, `,"new":`...), now)
	return append(dst, '}')
}
