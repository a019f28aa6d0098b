package record

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A Ledger holds conflicts in a tree, by ID, so that any number of them take little memory.
type Ledger struct {
	rows *tree.Editor
	// layouts are those that the conflicts refer to.
	layouts []*table.Layout
	// count is the number of conflicts, and broken of those over a constraint.
	count, broken int
	// sources is one more than the highest source of any conflict.
	sources int
}

// NewLedger returns an empty ledger.
func NewLedger(env *table.Env) *Ledger { return &Ledger{rows: rowops.EmptyTree(env).Edit()} }

// OpenLedger returns the ledger that Flush stored. The caller keeps its layouts and counts, and the number of sources.
func OpenLedger(rows tree.Tree, layouts []*table.Layout, count, brokenConstraints, sources int) *Ledger {
	return &Ledger{rows: rows.Edit(), layouts: layouts, count: count, broken: brokenConstraints, sources: sources}
}

// Flush stores the conflicts, and returns their tree.
func (l *Ledger) Flush(ctx context.Context) (tree.Tree, error) { return l.rows.Flush(ctx) }

// Count returns the number of conflicts.
func (l *Ledger) Count() int { return l.count }

// BrokenConstraints returns the number of conflicts that are over a constraint.
func (l *Ledger) BrokenConstraints() int { return l.broken }

// Layouts returns the layouts that the conflicts refer to, or once did.
func (l *Ledger) Layouts() []*table.Layout { return l.layouts }

// IDs returns a cursor whose keys are the IDs of the conflicts, as they are now.
func (l *Ledger) IDs() *tree.Cursor { return l.rows.Cursor() }

// Clone returns an independent copy, in constant time.
func (l *Ledger) Clone() *Ledger {
	clone := *l
	clone.rows = l.rows.Clone()
	clone.layouts = slices.Clip(l.layouts)
	return &clone
}

func (l *Ledger) tally(c *Conflict, n int) {
	l.count += n
	if c.Kind.IsConstraint() {
		l.broken += n
	}
}

// Add stores a new conflict and gives it its ID. If one has that ID already, that one stays.
func (l *Ledger) Add(c *Conflict) error {
	c.ID = c.NewID()
	if _, ok, err := l.rows.Get(c.ID); ok || err != nil {
		return err
	}
	l.tally(c, 1)
	l.sources = max(l.sources, c.Source+1)
	return l.Update(c)
}

// Get returns the conflict with this ID, or nil.
func (l *Ledger) Get(id []byte) (*Conflict, error) {
	data, ok, err := l.rows.Get(id)
	if !ok {
		return nil, err
	}
	return l.decode(id, data)
}

// Remove drops a conflict that is in the ledger.
func (l *Ledger) Remove(c *Conflict) error {
	l.tally(c, -1)
	if c.Kind == Tangle {
		if err := l.putMembers(c.ID, nil); err != nil {
			return err
		}
	}
	return l.rows.Delete(c.ID)
}

// All yields the conflicts whose IDs start with prefix. It doesn't see the changes that are made while it runs.
func (l *Ledger) All(prefix []byte) iter.Seq2[*Conflict, error] {
	return func(yield func(*Conflict, error) bool) {
		cursor := l.rows.Cursor()
		for ok := cursor.Seek(prefix); ok && bytes.HasPrefix(cursor.Key(), prefix) && cursor.Key()[0] != memberMark; ok = cursor.Next() {
			if c, err := l.decode(cursor.Key(), cursor.Value()); !yield(c, err) || err != nil {
				return
			}
		}
		if cursor.Err() != nil {
			yield(nil, cursor.Err())
		}
	}
}
