// Package vacated keeps track of the committed keys under which a row has been inserted since the last commit.
//
// The tables don't show whether a row was updated, or was deleted and entered again. That matters once a query puts rows
// back, since the old row may then live on under another key. So every writer lists such keys in the working set, and a
// refill compares the rows under them with the committed ones. From then on each such row is compared as it is inserted.
//
// A table's field of history.TagVacated either has a tree of the keys, as the last commit spells them, or says that its
// rows are being compared.
package vacated

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// comparing is the bytes of a field that says that a table's rows are being compared.
const comparing = "comparing"

// Comparing reports whether each row that is inserted into a table is compared with the committed one under its key.
func Comparing(facts history.Fields, id table.ID) bool {
	return facts.Refilled(id) || slices.ContainsFunc(facts, func(f history.Field) bool {
		return f.Tag == history.TagVacated && f.Table == id && string(f.Bytes) == comparing
	})
}

// WithComparing returns facts that say so.
func WithComparing(facts history.Fields, id table.ID) history.Fields {
	if Comparing(facts, id) {
		return facts
	}
	return facts.With(history.Field{Tag: history.TagVacated, Table: id, Bytes: []byte(comparing)})
}

// Lists are the lists that are being changed, by table. Any other is as the working set's facts have it.
type Lists map[table.ID]*tree.Editor

// Clone returns an independent copy.
func (lists Lists) Clone() Lists {
	clone := Lists{}
	for id, keys := range lists {
		clone[id] = keys.Clone()
	}
	return clone
}

// AddTo returns facts with the lists.
func (lists Lists) AddTo(ctx context.Context, facts history.Fields) (history.Fields, error) {
	for _, id := range slices.Sorted(maps.Keys(lists)) {
		keys, err := lists[id].Flush(ctx)
		if err != nil {
			return nil, err
		}
		facts = facts.Without(isListOf(id))
		if root := keys.Root(); !root.IsZero() {
			facts = facts.With(history.Field{Tag: history.TagVacated, Table: id, Trees: []chunk.Hash{root}})
		}
	}
	return facts, nil
}

func isListOf(id table.ID) func(history.Field) bool {
	return func(f history.Field) bool { return f.Tag == history.TagVacated && f.Table == id && len(f.Trees) > 0 }
}

// savedIn returns the list that some facts have for a table.
func savedIn(env *table.Env, facts history.Fields, id table.ID) tree.Tree {
	if at := slices.IndexFunc(facts, isListOf(id)); at >= 0 {
		return env.Trees.Open(facts[at].Trees[0])
	}
	return env.Trees.Open(chunk.Hash{})
}

func (lists Lists) open(env *table.Env, facts history.Fields, id table.ID) *tree.Editor {
	if lists[id] == nil {
		lists[id] = savedIn(env, facts, id).Edit()
	}
	return lists[id]
}
