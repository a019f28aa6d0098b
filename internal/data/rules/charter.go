package rules

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A Charter reads the two tables that say who may do what, the rules and then the members, without building any other.
type Charter [2]history.OneTable

// CharterRows are the rows of those two.
type CharterRows [2]tree.Tree

// NewCharter returns one for the commits of a graph.
func NewCharter(g *history.Graph) (charter Charter, err error) {
	own, err := Layout()
	for i, l := range []*table.Layout{own, members.Layout()} {
		charter[i] = history.OneTable{Graph: g, Layout: l, Known: map[chunk.Hash]tree.Tree{}}
	}
	return charter, err
}

// At returns the rows at a commit.
func (charter Charter) At(ctx context.Context, c *history.Commit) (rows CharterRows, err error) {
	for i, t := range charter {
		if rows[i], err = t.At(ctx, c); err != nil {
			return rows, err
		}
	}
	return rows, nil
}

// Tables returns a snapshot that has just those rows.
func (charter Charter) Tables(rows CharterRows) (table.Snapshot, error) {
	tables := []table.Table{{Layout: charter[0].Layout, Rows: rows[0]}, {Layout: charter[1].Layout, Rows: rows[1]}}
	return charter[0].Graph.Env.Assemble(tables, nil)
}

// Rules returns those that the rows give. They know a locked table by its name alone.
func (charter Charter) Rules(rows CharterRows) (Rules, error) {
	data, err := charter.Tables(rows)
	if err != nil {
		return Rules{}, err
	}
	r, err := Of(data)
	r.catalog = nil
	return r, err
}

// Alone returns the rules of a commit, as a Charter reads them.
func Alone(ctx context.Context, g *history.Graph, c *history.Commit) (Rules, error) {
	charter, err := NewCharter(g)
	if err != nil {
		return Rules{}, err
	}
	rows, err := charter.At(ctx, c)
	if err != nil {
		return Rules{}, err
	}
	return charter.Rules(rows)
}

// Roots returns the hashes of the two trees.
func (rows CharterRows) Roots() [2]chunk.Hash { return [2]chunk.Hash{rows[0].Root(), rows[1].Root()} }
