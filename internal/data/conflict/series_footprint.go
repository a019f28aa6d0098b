package conflict

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A rowID names a row under one of its keys, whatever its table is called.
type rowID [12]byte

func idOf(l *table.Layout, key []byte) rowID {
	space := l.KeySpace()
	sum := chunk.Sum(slices.Concat(space[:], key))
	return rowID(sum[:])
}

// A footprint is the rows that a turn is about: those that its commits write or decide, those that differ from its
// base, those of its conflicts, and those that its answers change.
type footprint struct {
	rows []rowID
	// wide says that it may be about any row.
	wide bool
	// simple says that it isn't, and that its commits do nothing but edit rows.
	simple bool
}

// mostInFootprint is the most rows that are listed for one turn.
const mostInFootprint = 4000

var wideFootprint = footprint{wide: true}

// footprintOf returns the footprint of some commits that are to be merged into tables with this catalog.
func footprintOf(ctx context.Context, g *history.Graph, catalog *table.Catalog, commits []*history.Commit) (f footprint, err error) {
	f.simple = true
	for i := 0; i < len(commits) && !f.wide && err == nil; i++ {
		c := commits[i]
		switch {
		case len(c.Parents) == 0 || g.ReshapesOrMoves(c):
			return wideFootprint, nil
		case len(c.Parents) == 1 || c.Holding() != nil:
			f.simple = f.simple && (c.Holding() == nil || c.WaitsForReview() && !g.RewritesOldHold(c))
			err = f.addEdits(ctx, g, catalog, c)
		default:
			f.simple = false
			err = f.addDecisions(g, c)
		}
	}
	return f, err
}

func (f *footprint) add(l *table.Layout, keys ...[]byte) {
	if f.wide || l == nil || l.IsRules() || len(keys) == 0 || len(f.rows) > mostInFootprint {
		*f = wideFootprint
		return
	}
	for _, key := range keys {
		f.rows = append(f.rows, idOf(l, key))
	}
}

func (f *footprint) addEdits(ctx context.Context, g *history.Graph, catalog *table.Catalog, c *history.Commit) error {
	parent, err := g.Load(c.Parents[0])
	if err != nil {
		return err
	}
	delta, err := g.Delta(ctx, parent, c)
	return cmp.Or(err, f.addChanges(catalog, delta))
}

func (f *footprint) addChanges(catalog *table.Catalog, delta table.Delta) error {
	for _, t := range delta.Tables {
		if now := history.RefTo(t.Layout()).In(catalog); now == nil || now.KeySpace() != t.Layout().KeySpace() {
			*f = wideFootprint
		}
		for change, err := range t.Rows {
			if err != nil || f.wide {
				return err
			}
			f.add(t.Layout(), change.Key)
		}
	}
	return nil
}

func (f *footprint) addDecisions(g *history.Graph, c *history.Commit) error {
	for p, err := range dispute.Places(g, c) {
		if err != nil || f.wide {
			return err
		}
		if !p.Answer.IsOverRule() {
			f.add(p.Table, p.Keys...)
		}
	}
	return nil
}

func (f *footprint) addConflicts(conflicts *record.Ledger) error {
	for c, err := range conflicts.All(nil) {
		if err != nil || f.wide {
			return err
		}
		if c.Kind == record.Tangle {
			*f = wideFootprint
		}
		f.add(c.Table, c.Keys()...)
	}
	return nil
}

// addEffect adds the rows that some answers have changed, such as the children that followed a parent.
func (f *footprint) addEffect(catalog *table.Catalog, e effect) {
	for id, keys := range e {
		at := slices.IndexFunc(catalog.Tables, func(l *table.Layout) bool { return l.ID == id })
		if at < 0 || keys == nil {
			*f = wideFootprint
			return
		}
		for _, key := range keys {
			f.add(catalog.Tables[at], []byte(key))
		}
	}
}

// saveFootprints returns a tree whose keys are a row and the number of a turn that is about it. A wide turn is listed
// under the zero row.
func saveFootprints(ctx context.Context, env *table.Env, turns []playedTurn) (chunk.Hash, error) {
	all := rowops.EmptyTree(env).Edit()
	for i, t := range turns {
		rows := t.footprint.rows
		if t.footprint.wide {
			rows = []rowID{{}}
		}
		for _, row := range rows {
			if err := all.Put(binary.BigEndian.AppendUint32(row[:], uint32(i)), []byte{}); err != nil {
				return chunk.Hash{}, err
			}
		}
	}
	flushed, err := all.Flush(ctx)
	return flushed.Root(), err
}

// turnsAbout returns the turn of a conflict, and those that may be about its row. Some may be there twice.
func (o *Open) turnsAbout(c *record.Conflict) ([]int, error) {
	turns := []int{c.Source}
	cursor := o.graph.Env.Trees.Open(o.Footprints).Cursor()
	for _, row := range [...]rowID{{}, idOf(c.Table, c.Key)} {
		for ok := cursor.Seek(row[:]); ok && bytes.HasPrefix(cursor.Key(), row[:]); ok = cursor.Next() {
			turns = append(turns, int(binary.BigEndian.Uint32(cursor.Key()[len(row):])))
		}
	}
	return turns, cursor.Err()
}
