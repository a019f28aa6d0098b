package record

import (
	"bytes"
	"cmp"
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
	// finder looks IDs up in rows, once any has been. They mostly come in order.
	finder *tree.Finder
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

// Sources returns one more than the highest source that any conflict has had.
func (l *Ledger) Sources() int { return l.sources }

// Layouts returns the layouts that the conflicts refer to, or once did.
func (l *Ledger) Layouts() []*table.Layout { return l.layouts }

// IDs returns a cursor whose keys are the IDs of the conflicts, as they are now.
func (l *Ledger) IDs() *tree.Cursor { return l.rows.Cursor() }

// Clone returns an independent copy, in constant time.
func (l *Ledger) Clone() *Ledger {
	clone := *l
	clone.rows = l.rows.Clone()
	clone.finder = nil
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
	if _, ok, err := l.find(c.ID); ok || err != nil {
		return err
	}
	l.tally(c, 1)
	l.sources = max(l.sources, c.Source+1)
	return l.Update(c)
}

// Get returns the conflict with this ID, or nil.
func (l *Ledger) Get(id []byte) (*Conflict, error) {
	c, err := l.Heading(id)
	if c == nil {
		return nil, err
	}
	return l.withMembers(c, err)
}

// Heading is Get without a tangle's members, of which there may be any number.
func (l *Ledger) Heading(id []byte) (*Conflict, error) {
	data, ok, err := l.find(id)
	if !ok {
		return nil, err
	}
	return l.decode(id, bytes.Clone(data))
}

func (l *Ledger) find(id []byte) (data []byte, ok bool, err error) {
	if l.finder == nil {
		l.finder = l.rows.Finder()
	}
	return l.finder.Get(id)
}

// withMembers completes a conflict that has been decoded.
func (l *Ledger) withMembers(c *Conflict, failure error) (_ *Conflict, err error) {
	if failure == nil && c.Kind == Tangle {
		c.Members, err = l.members(c.ID)
	}
	return c, cmp.Or(failure, err)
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
		then := Ledger{layouts: slices.Clip(l.layouts), sources: l.sources} // other goroutines read it
		for batch, err := range tree.MapBatches(l.entries(prefix), then.decodeAll) {
			if err != nil {
				yield(nil, err)
			}
			for i := 0; i < len(batch) && err == nil; i++ {
				var c *Conflict
				if c, err = l.withMembers(batch[i], nil); !yield(c, err) {
					return
				}
			}
			if err != nil {
				return
			}
		}
	}
}

// entries yields the stored conflicts whose IDs start with prefix.
func (l *Ledger) entries(prefix []byte) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		cursor := l.rows.Cursor().Within(prefix)
		for ok := cursor.Seek(prefix); ok && bytes.HasPrefix(cursor.Key(), prefix) && cursor.Key()[0] != memberMark; ok = cursor.Next() {
			if !yield(tree.Change{Key: cursor.Key(), New: cursor.Value()}, nil) {
				return
			}
		}
		if cursor.Err() != nil {
			yield(tree.Change{}, cursor.Err())
		}
	}
}

func (l *Ledger) decodeAll(entries []tree.Change) (conflicts []*Conflict, err error) {
	conflicts = make([]*Conflict, len(entries))
	for i := 0; i < len(entries) && err == nil; i++ {
		conflicts[i], err = l.decode(entries[i].Key, entries[i].New)
	}
	return conflicts, err
}
