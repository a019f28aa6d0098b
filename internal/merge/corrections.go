package merge

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"tabletrail/internal/table"
	"tabletrail/internal/tree"
)

// removalBatch is how many removed rows are held in memory while their corrections are looked for.
const removalBatch = 200_000

// A removal is a row that one side removed and the other changed or removed too. A side that removed it may have
// corrected its key: it then has a new row that differs from the old one in one key column alone.
type removal struct {
	key   []byte
	cells [3][]byte
}

// corrections finds the new rows that stand for removed ones. Each stands for one at most.
type corrections struct {
	*rowMerger
	// shared holds the keys that both sides inserted, and claimed those that stand for some row already.
	shared, claimed map[string]bool
	// candidates are the keys of the new rows that resemble a removed one, by resemblances.
	candidates map[string]*candidates
	// strays is set if a rebuilt table without a key has new rows, any of which may be an old one that was edited.
	strays bool
}

// candidates are those of each side, and under Base those that both sides inserted.
type candidates [3][][]byte

// settleRemovals turns the removals that are in dispute into delete conflicts.
func (r *rowMerger) settleRemovals(ctx context.Context) error {
	before, err := r.unmerged.Table(r.rows.Name)
	if err != nil {
		return err
	}
	search := &corrections{rowMerger: r, shared: map[string]bool{}, claimed: map[string]bool{}}
	if err := search.findShared(before, r.changes); err != nil {
		return err
	}
	var batch []removal
	for c, err := range r.changes {
		if err != nil {
			return err
		}
		if c.Old == nil {
			continue
		}
		ours, err := before.Get(c.Key)
		if err == nil && !same(ours, c.Old) && (ours == nil || c.New == nil) {
			batch = append(batch, removal{slices.Clone(c.Key), [3][]byte{slices.Clone(c.Old), ours, slices.Clone(c.New)}})
		}
		if err == nil && len(batch) == removalBatch {
			batch, err = batch[:0], search.settle(ctx, batch)
		}
		if err != nil {
			return err
		}
	}
	return search.settle(ctx, batch)
}

func (f *corrections) findShared(ours *table.Rows, theirs tree.Changes) error {
	for c, err := range theirs {
		if err == nil && c.Old == nil {
			var cells []byte
			if cells, err = ours.Get(c.Key); cells != nil {
				f.shared[string(c.Key)] = true
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// resemblances returns one text for each key column, the last column's first. Two rows share one if they are equal
// outside that column. With byContent it goes by every column of a table without a key.
func resemblances(l *table.Layout, row *table.Row, byContent bool) (texts []string) {
	columns := l.KeyColumns
	if byContent && len(l.Columns) > 1 {
		columns = cellColumns(l)
	}
	for _, left := range slices.Backward(columns) {
		text := binary.AppendUvarint(nil, uint64(left))
		for i := range l.Columns {
			if i != left {
				text = append(binary.AppendUvarint(text, uint64(len(row.Raw(i)))), row.Raw(i)...)
			}
		}
		texts = append(texts, string(text))
	}
	return texts
}

func (f *corrections) resemblances(key, cells []byte) ([]string, error) {
	if err := f.ourRow.Reset(key, cells); err != nil {
		return nil, err
	}
	return resemblances(f.rows.Layout, f.ourRow, f.plan.realigned(Ours) || f.plan.realigned(Theirs)), nil
}

func (f *corrections) settle(ctx context.Context, batch []removal) error {
	f.candidates = map[string]*candidates{}
	var removers [3]bool
	for _, row := range batch {
		// If only one side removed the row it clashes anyway, and a trial need not know how.
		if f.trying && (row.cells[Ours] != nil || row.cells[Theirs] != nil) {
			continue
		}
		texts, err := f.resemblances(row.key, row.cells[Base])
		if err != nil {
			return err
		}
		for _, text := range texts {
			f.candidates[text] = new(candidates)
		}
		removers[Ours], removers[Theirs] = removers[Ours] || row.cells[Ours] == nil, removers[Theirs] || row.cells[Theirs] == nil
	}
	for side, removed := range removers {
		if removed && (!f.rows.Keyless() || f.plan.realigned(Side(side))) {
			if err := f.collect(ctx, Side(side)); err != nil {
				return err
			}
		}
	}
	for _, row := range batch {
		if err := f.settleRow(row); err != nil {
			return err
		}
	}
	return nil
}

// collect adds the rows that a side inserted to the candidates.
func (f *corrections) collect(ctx context.Context, side Side) error {
	changes, err := f.mergedChanges(ctx, f.plan, side)
	if err != nil {
		return err
	}
	for c, err := range changes {
		var texts []string
		if err == nil && c.Old == nil {
			texts, err = f.resemblances(c.Key, c.New)
			f.strays = f.strays || f.rows.Keyless()
		}
		if err != nil {
			return err
		}
		for _, text := range texts {
			if found := f.candidates[text]; found != nil && f.shared[string(c.Key)] {
				found[Base] = append(found[Base], bytes.Clone(c.Key))
			} else if found != nil {
				found[side] = append(found[side], bytes.Clone(c.Key))
			}
		}
	}
	return nil
}

// claim returns the key of the first free candidate of a side with one of these resemblances, or nil.
func (f *corrections) claim(texts []string, side Side) []byte {
	for _, text := range texts {
		for found := f.candidates[text]; found != nil && len(found[side]) > 0; {
			key := found[side][0]
			if found[side] = found[side][1:]; !f.claimed[string(key)] {
				f.claimed[string(key)] = true
				return key
			}
		}
	}
	return nil
}

func (f *corrections) settleRow(row removal) error {
	texts, err := f.resemblances(row.key, row.cells[Base])
	if err != nil || row.cells[Ours] == nil && row.cells[Theirs] == nil && f.claim(texts, Base) != nil {
		return err
	}
	c := &conflict{kind: Delete, table: f.rows.Layout, key: row.key, column: -1}
	for side, cells := range row.cells {
		if cells != nil {
			c.sides[side] = held{row.key, cells}
		} else if key := f.claim(texts, Side(side)); key != nil {
			if c.sides[side] = (held{key, row.cells[Base]}); f.rows.Keyless() {
				c.sides[side].data, _, err = f.plan.unfolded[side].Get(key)
			}
		}
		if err != nil {
			return err
		}
	}
	if c.sides[Ours].data == nil && c.sides[Theirs].data == nil && !f.strays {
		return nil
	}
	// The tables hold our side, so their corrected row waits in the conflict.
	if key := c.sides[Theirs].key; key != nil && row.cells[Theirs] == nil {
		if err := f.rewrite(key, nil); err != nil {
			return err
		}
	}
	return f.clash(c)
}
