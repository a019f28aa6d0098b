package graphindex

import (
	"context"
	"slices"
	"tabletrail/internal/storage/tree"
)

// A mark that is the digest of a name can't be searched for by a part of that name. So an index also lists the names.

// LongestName is the most bytes that one may have.
const LongestName = 1024

// AddName lists a name.
func (p *Postings) AddName(name string) {
	if n := len(p.names); n == 0 || p.names[n-1] != name {
		p.names = append(p.names, name)
	}
}

func withNames(ctx context.Context, listed tree.Tree, stretches []Postings) (tree.Tree, error) {
	var names []string
	for _, p := range stretches {
		names = append(names, p.names...)
	}
	slices.Sort(names)
	return listed.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		for _, name := range slices.Compact(names) {
			if !yield(tree.Edit{Key: []byte(name), Value: []byte{}}, nil) {
				return
			}
		}
	})
}

// Names returns at least those that the marked stretches have listed.
func (x *Index) Names() (names []string, err error) {
	cursor := x.names.Cursor()
	for cursor.Next() {
		names = append(names, string(cursor.Key()))
	}
	return names, cursor.Err()
}
