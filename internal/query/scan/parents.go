package scan

import (
	"bytes"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A join looks up each row's parent on SQLite's one core, and in a large table each lookup costs a leaf. So once a
// statement has shown that it does that, the goroutines that read the children ahead fetch the parents too.

// A parent is a table whose rows a decoder fetches along with its own.
type parent struct {
	link *table.Link
	rows tree.Tree
}

// joinedParents returns the large tables that the statement has been looking up about as often as the cursor moved.
func (c *cursor) joinedParents() (parents []parent, err error) {
	r := c.table.registry
	for _, link := range r.editor.Catalog().Links() {
		if link.Child != c.table.Layout || r.lookups[link.Target] < c.visited/2 || !slices.Equal(link.TargetColumns, link.Target.KeyColumns) ||
			slices.ContainsFunc(link.ChildColumns, func(i int) bool { return !c.plan.uses(i) }) {
			continue
		}
		if size, err := r.Size(link.Target); err != nil {
			return nil, err
		} else if size < fetchParentsFrom {
			continue
		}
		rows, err := (&stored{Layout: link.Target, registry: r}).flushed()
		if err != nil {
			return nil, err
		}
		parents = append(parents, parent{link, rows})
	}
	return parents, nil
}

// fetchParentsFrom is the size of a table below which its leaves stay in the cache.
const fetchParentsFrom = 10_000

// fetch adds the key and the cells of a row's parent to a batch, or two NULLs if it finds none. An error is left
// for the join's own lookup to meet.
func (p parent) fetch(b *batch, row *reader, finder *tree.Cursor) {
	start := len(b.texts)
	for _, i := range p.link.ChildColumns {
		if v := row.Column(i); !v.IsNull() {
			b.texts = value.AppendKey(b.texts, v)
		}
	}
	var key, cells value.Value
	if wanted := b.texts[start:]; finder.Find(wanted) {
		key = value.Blob(wanted)
		cells, b.texts = value.Blob(finder.Value()).KeptIn(b.texts)
	}
	b.values = append(b.values, key, cells)
}

// fetched returns the cells of a row, if it is the parent of a row that a decoder is on.
func (r *Registry) fetched(l *table.Layout, key []byte) (cells []byte, ok bool) {
	r.lookups[l]++
	for _, d := range r.fetching {
		for n, p := range d.parents {
			if at := len(d.columns) + 2*n; p.link.Target == l && at < len(d.rest) && bytes.Equal(d.rest[at].Bytes(), key) {
				r.Stats.Fetched++
				return d.rest[at+1].Bytes(), true
			}
		}
	}
	return nil, false
}
