// Package twins finds the rows that both sides of a merge may have taken from one file, under different keys.
//
// A file's new rows get their keys on the laptop that imports it. So if two laptops import one file, or two saves of it,
// nothing but the rows' cells says that they are the same. The merge makes such rows clash. The same goes for a file that
// one laptop imports again, while a revert or a restore brings its deleted rows back.
package twins

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// An Index holds the imports of our side. It reads a commit's rows once, and only if the other side has imported into the
// same table. It is not safe for concurrent use.
type Index struct {
	graph   *history.Graph
	batches map[chunk.Hash][]*batch
	added   map[chunk.Hash]bool
	// unread have yet to be entered in the maps below.
	unread []*batch
	// withRow and withSample hold batches by the hashes of their new rows, and of the sampled ones.
	withRow, withSample map[uint64][]*batch
	// unkeyed are all those that made up keys, and partial those of them whose samples no hash finds.
	unkeyed, partial []*batch
	// ofExport holds those that began as a copy of the table, by the name of the export or else under "".
	ofExport map[string][]*batch
}

// NewIndex returns an empty index.
func NewIndex(g *history.Graph) *Index {
	return &Index{graph: g, batches: map[chunk.Hash][]*batch{}, added: map[chunk.Hash]bool{},
		withRow: map[uint64][]*batch{}, withSample: map[uint64][]*batch{}, ofExport: map[string][]*batch{}}
}

// Add enters commits of our side. It passes over those that it has.
func (x *Index) Add(commits []*history.Commit) error {
	for _, c := range commits {
		if !MayBringRows(c) || x.added[c.Hash] {
			continue
		}
		batches, err := x.batchesOf(c)
		if err != nil {
			return err
		}
		x.added[c.Hash] = true
		x.unread = append(x.unread, batches...)
	}
	return nil
}

// A Copy is the rows that one commit added to a table, and that another commit may have added under other keys.
type Copy struct {
	Commit *history.Commit
	Table  *table.Layout
	Keys   [][]byte
}

// A Pair is two copies of one file's rows.
type Pair struct{ Ours, Theirs Copy }

// Find returns the pairs between our commits and those that only theirs has.
func (x *Index) Find(ctx context.Context, theirs *history.Commit, brought []*history.Commit) (pairs []Pair, err error) {
	for _, c := range brought {
		batches, err := x.batchesOf(c)
		if err != nil {
			return nil, err
		}
		for _, b := range batches {
			if pairs, err = x.appendPairs(ctx, pairs, b, theirs); err != nil {
				return nil, err
			}
		}
	}
	return pairs, nil
}

// FindUndoing is Find for a revert that has yet to be made, and that goes from a commit back to its parent.
func (x *Index) FindUndoing(ctx context.Context, c, parent *history.Commit) (pairs []Pair, err error) {
	catalog, err := x.graph.Catalog(parent)
	if err != nil {
		return nil, err
	}
	for _, l := range catalog.Tables {
		if rowops.HasMadeUpKey(l) && err == nil {
			pairs, err = x.appendPairs(ctx, pairs, &batch{commit: parent, undone: c, layout: l, unkeyed: true}, parent)
		}
	}
	return pairs, err
}

func (x *Index) appendPairs(ctx context.Context, pairs []Pair, b *batch, theirs *history.Commit) ([]Pair, error) {
	related, err := x.relatedTo(ctx, b)
	if err != nil {
		return nil, err
	}
	for _, ours := range related {
		pair, err := x.compare(ctx, ours, b)
		if err != nil {
			return nil, err
		}
		if len(pair.Ours.Keys) == 0 {
			continue
		}
		isShared, err := x.graph.IsAncestor(ours.commit, theirs) // the index may go back further than this merge's base
		if err != nil {
			return nil, err
		}
		if !isShared {
			pairs = append(pairs, pair)
		}
	}
	return pairs, nil
}

// relatedTo returns our batches of the same table that share a sampled row with b, or may share its export.
func (x *Index) relatedTo(ctx context.Context, b *batch) (related []*batch, err error) {
	if err := x.enter(ctx, b); err != nil {
		return nil, err
	}
	seen := map[*batch]bool{}
	consider := func(batches []*batch) {
		for _, ours := range batches {
			if !seen[ours] && ours.isInTableOf(b) {
				related = append(related, ours)
			}
			seen[ours] = true
		}
	}
	for _, i := range b.imports {
		for _, export := range x.exportsLike(i) {
			consider(x.ofExport[export])
		}
	}
	if !b.unkeyed || len(x.unkeyed) == 0 {
		return related, nil
	}
	consider(x.partial)
	if b.isPartial() {
		consider(x.unkeyed)
	}
	err = b.read(ctx, x.graph)
	for _, row := range b.rows {
		consider(x.withSample[row.hash])
	}
	for _, row := range slices.Concat(b.samples...) {
		consider(x.withRow[row.hash])
	}
	return related, err
}

// exportsLike returns the keys of ofExport under which there may be copies of an import's export.
func (x *Index) exportsLike(i history.Import) []string {
	switch {
	case !i.IsCopy:
		return nil
	case i.Export != "":
		return []string{i.Export, ""}
	}
	return slices.Sorted(maps.Keys(x.ofExport))
}

// enter puts our batches of b's table in the maps.
func (x *Index) enter(ctx context.Context, b *batch) error {
	for _, ours := range x.unread {
		if !ours.isInTableOf(b) {
			continue
		}
		for _, i := range ours.imports {
			if i.IsCopy {
				x.ofExport[i.Export] = append(x.ofExport[i.Export], ours)
			}
		}
		if err := x.enterRows(ctx, ours); err != nil {
			return err
		}
	}
	x.unread = slices.DeleteFunc(x.unread, b.isInTableOf)
	return nil
}

func (x *Index) enterRows(ctx context.Context, ours *batch) error {
	if !ours.unkeyed {
		return nil
	}
	err := ours.read(ctx, x.graph)
	x.unkeyed = append(x.unkeyed, ours)
	if ours.isPartial() {
		x.partial = append(x.partial, ours)
	}
	for _, row := range ours.rows {
		x.withRow[row.hash] = append(x.withRow[row.hash], ours)
	}
	for _, row := range slices.Concat(ours.samples...) {
		x.withSample[row.hash] = append(x.withSample[row.hash], ours)
	}
	return err
}
