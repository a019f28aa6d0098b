package part

import (
	"context"
	"iter"

	"tabletrail/internal/data/table"
)

// An Edge finds what hangs from a part's rows, and lies outside it.
type Edge struct {
	whole *table.Editor
	part  table.Snapshot
}

// EdgeOf is given some data, and what Cut made of that.
func EdgeOf(whole, part table.Snapshot) *Edge { return &Edge{whole.Edit(), part} }

// Beyond names a table in which a row has a descendant that the part lacks. It returns "" if there is none.
func (e *Edge) Beyond(ctx context.Context, l *table.Layout, key []byte) (string, error) {
	queue := []place{{l.Name, string(key)}}
	seen := map[place]bool{queue[0]: true}
	for ; len(queue) > 0; queue = queue[1:] {
		for child, err := range e.children(ctx, queue[0]) {
			if err != nil {
				return "", err
			}
			if has, err := e.has(child); !has {
				return child.table, err
			}
			if !seen[child] {
				seen[child] = true
				queue = append(queue, child)
			}
		}
	}
	return "", nil
}

type place struct{ table, key string }

func (e *Edge) has(p place) (bool, error) {
	at := e.part.Catalog.Position(p.table)
	if at < 0 {
		return false, nil
	}
	_, has, err := e.part.At(at).Rows.Get([]byte(p.key))
	return has, err
}

// row returns nil if the whole has none at a place.
func (e *Edge) row(p place) (*table.Row, error) {
	rows, err := e.whole.Table(p.table)
	if err != nil {
		return nil, err
	}
	cells, err := rows.Get([]byte(p.key))
	if cells == nil {
		return nil, err
	}
	row := rows.NewRow()
	return row, row.Reset([]byte(p.key), cells)
}

func (e *Edge) children(ctx context.Context, parent place) iter.Seq2[place, error] {
	return func(yield func(place, error) bool) {
		row, err := e.row(parent)
		if err != nil {
			yield(place{}, err)
			return
		}
		for _, link := range e.whole.Catalog().Links() {
			if row == nil || link.Broken != nil || link.Target.Name != parent.table || reference(row, link.TargetColumns) == nil {
				continue
			}
			for key, err := range e.whole.Children(ctx, link, reference(row, link.TargetColumns)) {
				if !yield(place{link.Child.Name, string(key)}, err) {
					return
				}
			}
		}
	}
}
