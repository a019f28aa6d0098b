package merge

import (
	"context"

	"tabletrail/internal/chunk"
	"tabletrail/internal/history"
	"tabletrail/internal/table"
)

// A Side is one of the three versions in a merge.
type Side int

// The sides.
const (
	Base Side = iota
	Ours
	Theirs
)

func (s Side) String() string { return [...]string{"base", "ours", "theirs"}[s] }

// other returns the side that s is merged with.
func (s Side) other() Side { return Ours + Theirs - s }

// A Version is a commit or, if Data is set, tables that need not be any commit's. The zero Version has no tables.
type Version struct {
	Commit *history.Commit
	Data   *table.Snapshot
	// Author is whom conflict rows name as its writer, where no history says.
	Author string

	// unsure holds the tables, columns and views of a virtual base whose definition equals nothing.
	unsure map[table.ID]aspect
}

func (v Version) doubts(id table.ID) bool { return v.unsure[id] != 0 }

func (v Version) snapshot(ctx context.Context, g *history.Graph) (table.Snapshot, error) {
	if v.Data != nil {
		return *v.Data, nil
	}
	return g.Snapshot(ctx, v.Commit)
}

// changesTo returns what changed from v to another version.
func (v Version) changesTo(ctx context.Context, g *history.Graph, to Version) (table.Delta, error) {
	if v.Data == nil && to.Data == nil && to.Commit != nil {
		return g.Delta(ctx, v.Commit, to.Commit)
	}
	was, err := v.snapshot(ctx, g)
	if err != nil {
		return table.Delta{}, err
	}
	now, err := to.snapshot(ctx, g)
	if err != nil {
		return table.Delta{}, err
	}
	return table.Diff(ctx, was, now)
}

// A storedVersion names a Version by its tables or else its commit. With neither, it has no tables.
type storedVersion struct {
	Commit chunk.Hash `json:"commit,omitzero"`
	Data   chunk.Hash `json:"data,omitzero"`
}

func (v Version) store() (stored storedVersion, err error) {
	if v.Data != nil {
		stored.Data, err = v.Data.Save()
	}
	if v.Commit != nil {
		stored.Commit = v.Commit.Hash
	}
	return stored, err
}

func (v storedVersion) snapshot(ctx context.Context, g *history.Graph) (table.Snapshot, error) {
	switch {
	case !v.Data.IsZero():
		return g.Env.Load(v.Data)
	case v.Commit.IsZero():
		return g.Env.Empty(), nil
	}
	c, err := g.Load(v.Commit)
	if err != nil {
		return table.Snapshot{}, err
	}
	return g.Snapshot(ctx, c)
}
