package query

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
)

// mergePart is the open merge. Its conflict rows catch up with the tables only when they are read or saved, so a
// script of many small edits pays for that once.
type mergePart struct {
	open *conflict.Open
	// fresh says that no statement has written since it caught up.
	fresh bool
	// statement gives the running statement's answers, and beforeAnswers holds the tables as they were before the first.
	statement     *conflict.Statement
	beforeAnswers table.Snapshot
	// taken counts those that were not refused. Unless the statement mayTakeNone, the first refusal is then its error.
	taken       int
	mayTakeNone bool
	// fates are the rows that that statement's answers deleted and brought back.
	fates conflict.Fates
	// withheld are the new rows that waited in the conflict rows which the running statement answered.
	withheld []conflict.Withheld
	// adding are the IDs of the conflict rows that the running statement answered by adding up.
	adding [][]byte
	// dropped names all such rows that the transaction's answers have turned down.
	dropped []conflict.RowName
	// undone names the edits by hand that those answers have undone.
	undone []conflict.RowName
	// overruled has what the transaction's answers have overruled.
	overruled []conflict.Overruled
	// answered says that the transaction has answered a conflict row.
	answered bool
}

const mergePartName = "merge"

func newMergePart(_ context.Context, s *State) (Part, error) {
	if s.Work.Merge.IsZero() {
		return nil, nil
	}
	open, err := conflict.Load(s.Work.Repo.Graph, s.Work.Merge)
	if errors.Is(err, conflict.ErrOlderFormat) && s.Work.Repo.Writable() != nil {
		return nil, nil // only its conflict rows can't be read
	}
	if err != nil {
		return nil, err
	}
	open.UseAdditions(s.Work.Facts)
	return &mergePart{open: open}, nil
}

func (p *mergePart) Clone() Part {
	return &mergePart{
		open: p.open.Clone(), fresh: p.fresh, answered: p.answered,
		dropped: slices.Clip(p.dropped), undone: slices.Clip(p.undone), overruled: slices.Clip(p.overruled),
	}
}

func (p *mergePart) EndStatement(ctx context.Context, s *State) error {
	p.fresh = false
	if p.statement == nil {
		return nil
	}
	editor, done, err := p.statement.End(ctx)
	if err != nil {
		return err
	}
	if p.taken = done.Taken; p.taken == 0 && len(done.Refused) > 0 && !p.mayTakeNone {
		return done.Refused[0]
	}
	s.Editor = editor
	settled, err := s.Editor.Snapshot(ctx)
	if err != nil {
		return err
	}
	dropped, err := p.open.Dropped(p.withheld, settled)
	if err != nil {
		return err
	}
	// Catch up now, so that the effects of these answers are not blamed on a later statement.
	if err := p.open.Refresh(ctx, settled); err != nil {
		return err
	}
	if p.fates, err = p.open.FatesBetween(ctx, p.beforeAnswers, settled); err != nil {
		return err
	}
	if p.fates.NotAdded, err = p.open.LeftByAdd(ctx, p.adding); err != nil {
		return err
	}
	p.adding = nil
	p.fates.UndoneEdits = p.open.TakeUndoneEdits()
	p.undone = append(p.undone, p.fates.UndoneEdits...)
	p.fates.Deleted = append(p.fates.Deleted, dropped...)
	p.dropped = append(p.dropped, dropped...)
	p.fates.Overruled = done.Overruled
	p.overruled = append(p.overruled, done.Overruled...)
	p.fates.Refused = done.Refused
	p.withheld = nil
	p.answered = true
	p.statement = nil
	p.fresh = true
	return nil
}

// fates returns the rows that the last statement's answers to conflict rows deleted and brought back.
func (s *State) fates() conflict.Fates {
	if p, ok := s.Part(mergePartName).(*mergePart); ok {
		return p.fates
	}
	return conflict.Fates{}
}

func (p *mergePart) Save(ctx context.Context, s *State) (err error) {
	if err = p.open.Refresh(ctx, s.Work.Data); err == nil {
		s.Work.Merge, err = p.open.Save(ctx)
	}
	return err
}

// openMerge returns the state's open merge, or nil.
func openMerge(ctx context.Context, s *State) (*conflict.Open, error) {
	p, ok := s.Part(mergePartName).(*mergePart)
	if !ok && !s.Work.Merge.IsZero() && s.Work.Repo.Writable() != nil {
		return nil, conflict.ErrOlderFormat
	}
	if !ok {
		return nil, nil
	}
	if !p.fresh {
		data, err := s.Editor.Snapshot(ctx)
		if err != nil {
			return nil, err
		}
		open := p.open.Clone()
		if err := open.Refresh(ctx, data); err != nil {
			return nil, err
		}
		p.open = open
		p.fresh = true
	}
	return p.open, nil
}

// conflictTables provides trail_conflicts, and trail_conflicts_TABLE, which has that table's key columns first.
func conflictTables(name string, catalog *table.Catalog) *Virtual {
	var of *table.Layout
	if tableName, ok := strings.CutPrefix(name, "trail_conflicts_"); ok {
		if of = catalog.Table(tableName); of == nil {
			return nil
		}
	} else if name != "trail_conflicts" {
		return nil
	}
	t := &conflictTable{of: of}
	own := append(record.Columns(), "take", "value")
	var columns []VirtualColumn
	if of != nil {
		t.keys = of.KeyColumns
	}
	for _, i := range t.keys {
		c := of.Columns[i]
		for slices.Contains(own, table.Fold(c.Name)) || c.Name != of.Columns[i].Name && of.Position(c.Name) >= 0 {
			c.Name = "key_" + c.Name
		}
		columns = append(columns, VirtualColumn{Name: c.Name, Type: c.Type, Collate: c.Collate, Searchable: len(t.keys) == 1 && c.Collate == table.Binary})
	}
	for _, name := range own {
		columns = append(columns, VirtualColumn{Name: name})
	}
	t.take = len(columns) - 2
	return &Virtual{Columns: columns, Rows: t.rows, Update: t.update,
		Refusal: "a conflict row goes when it is settled: set take to 'ours', 'theirs' or 'base', or set value"}
}

type conflictTable struct {
	// of is the one table whose conflicts it holds, or nil, and keys are its key columns.
	of   *table.Layout
	keys []int
	// take is the position of that column; value follows it.
	take int
}

func (t *conflictTable) rows(ctx context.Context, s *State, given []value.Value) iter.Seq2[VirtualRow, error] {
	return func(yield func(VirtualRow, error) bool) {
		open, err := openMerge(ctx, s)
		if err != nil {
			yield(VirtualRow{}, err)
		}
		if open == nil {
			return
		}
		var name string
		var key []byte
		if t.of != nil {
			name = t.of.Name
		}
		if len(t.keys) == 1 && !given[0].IsNull() {
			key = value.AppendKey(nil, given[0])
		}
		var values []value.Value
		for row, err := range open.Rows(ctx, s.Editor.Catalog(), name, key) {
			values = append(values[:0], make([]value.Value, len(t.keys))...)
			copy(values, row.Key)
			values = append(values, row.Values...)
			if !yield(VirtualRow{Key: row.ID, Values: values}, err) {
				return
			}
		}
	}
}

func (t *conflictTable) update(ctx context.Context, s *State, id []byte, set map[int]value.Value) error {
	take := set[t.take]
	v, setting := set[t.take+1]
	if len(set) == 2 && setting && table.Fold(string(take.Bytes())) == conflict.TakeBoth {
		return settle(ctx, s, id, conflict.Answer{Take: conflict.TakeBoth, Value: v.Clone(), Unnamed: t.of == nil})
	}
	return t.updateOne(ctx, s, id, set)
}

// updateOne is update for an answer that is either a side or a value.
func (t *conflictTable) updateOne(ctx context.Context, s *State, id []byte, set map[int]value.Value) error {
	take, taking := set[t.take]
	v, setting := set[t.take+1]
	switch {
	case len(set) > 2 || len(set) == 2 && taking != setting || !taking && !setting:
		return errors.New("only take and value can be set in a conflict row")
	case setting && !take.IsNull() && !v.IsNull():
		return errors.New("set take or value in a conflict row, not both")
	case setting && take.IsNull() && (!taking || !v.IsNull()):
		return settle(ctx, s, id, conflict.Answer{Value: v.Clone(), Unnamed: t.of == nil})
	case take.IsNull():
		return nil // as from a CASE that has no answer for this row
	case len(take.AppendText(nil)) == 0:
		return errors.New("take names a side, and can't be empty")
	default:
		return settle(ctx, s, id, conflict.Answer{Take: string(take.AppendText(nil)), Unnamed: t.of == nil})
	}
}

// settle answers one conflict row of the state's open merge.
func settle(ctx context.Context, s *State, id []byte, answer conflict.Answer) error {
	open, err := openMerge(ctx, s)
	if err != nil {
		return err
	}
	p := s.Part(mergePartName).(*mergePart)
	if p.statement == nil {
		if p.beforeAnswers, err = s.Editor.Snapshot(ctx); err != nil {
			return err
		}
		facts, err := s.added.AddTo(ctx, s.Work.Facts)
		if err != nil {
			return err
		}
		open.UseAdditions(facts)
		p.statement = open.Begin(s.Editor)
	}
	if s.Work.Branch == repo.MainBranch && table.Fold(answer.Take) == merge.Ours.String() {
		answer.Picked = true // it changes no rule or member there
	}
	withheld, ok, err := open.Withheld(id)
	if err != nil {
		return err
	}
	if ok {
		p.withheld = append(p.withheld, withheld)
	}
	if answer.Adds() {
		p.adding = append(p.adding, slices.Clone(id))
	}
	s.Editor, err = p.statement.Give(ctx, id, answer)
	return err
}
