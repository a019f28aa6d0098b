package moves

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// Ties connect the keys between which some commits moved rows, whether or not those moves stand. They are for whoever knows
// a row only by a key that it once had, as an answer or a hold does. Nil ones connect nothing.
type Ties struct {
	graph   *history.Graph
	commits []*history.Commit
	// tables has the neighbours of each key, in the tables that were asked about.
	tables map[table.KeySpace]map[string][][]byte
}

// TiesOf returns the ties of some commits. It reads none of them yet.
func TiesOf(g *history.Graph, commits []*history.Commit) *Ties {
	ties := &Ties{graph: g, tables: map[table.KeySpace]map[string][][]byte{}}
	for _, c := range commits {
		if c.MovesRows() {
			ties.commits = append(ties.commits, c)
		}
	}
	return ties
}

// Chain returns a key of a table, and all that are connected with it.
func (t *Ties) Chain(ctx context.Context, l *table.Layout, key []byte) (chain [][]byte, err error) {
	chain = [][]byte{key}
	if t == nil || len(t.commits) == 0 {
		return chain, nil
	}
	if t.tables[l.KeySpace()] == nil {
		if t.tables[l.KeySpace()], err = t.read(ctx, l); err != nil {
			return nil, err
		}
	}
	seen := map[string]bool{string(key): true}
	for i := 0; i < len(chain); i++ {
		for _, next := range t.tables[l.KeySpace()][string(chain[i])] {
			if !seen[string(next)] {
				seen[string(next)] = true
				chain = append(chain, next)
			}
		}
	}
	return chain, nil
}

func (t *Ties) read(ctx context.Context, l *table.Layout) (map[string][][]byte, error) {
	neighbours := map[string][][]byte{}
	versions := newVersions(t.graph, l)
	for _, c := range t.commits {
		moves, err := versions.oldMoves(c)
		if !c.IsBeforeIDs() && err == nil {
			moves, err = table.KeyChangesIn(versions.editsOf(ctx, c))
		}
		if err != nil {
			return nil, err
		}
		for _, move := range moves {
			neighbours[string(move.From)] = append(neighbours[string(move.From)], move.To)
			neighbours[string(move.To)] = append(neighbours[string(move.To)], move.From)
		}
	}
	return neighbours, nil
}
