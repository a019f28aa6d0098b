package merge

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
)

// A region gets the whole survey's work as one line of images. So if each side of a merge has images that the other lacks,
// the region's host has lost some and got them again, and their additions may be the same ones.

// OfOneLine says that the sides are images of different work, as only an exchange can know.
func (m *Merger) OfOneLine() { m.ofOneLine = true }

// markImagedTwice marks the rows to which such images of theirs have added.
func (m *Merger) markImagedTwice(ctx context.Context, src *source, marker *bases.Marker) error {
	isImage := func(c *history.Commit) bool { return !c.LoweredFrom().IsZero() }
	if m.ofOneLine || len(src.bases) == 0 || !slices.ContainsFunc(src.brought, isImage) {
		return nil
	}
	own, err := m.since.Between(history.Tagged(history.TagLowered), m.graph.Ancestry(src.bases...), m.known)
	if !slices.ContainsFunc(own, isImage) {
		return err
	}
	for i := 0; i < len(src.brought) && err == nil; i++ {
		if isImage(src.brought[i]) {
			err = m.markAdditionsOf(ctx, src.brought[i], marker)
		}
	}
	return err
}

func (m *Merger) markAdditionsOf(ctx context.Context, c *history.Commit, marker *bases.Marker) error {
	catalog, err := m.graph.Catalog(c)
	if err != nil {
		return err
	}
	for _, f := range c.Fields.Tagged(history.TagAdded) {
		l := history.TableRef{ID: f.Table}.In(catalog)
		if l == nil || len(f.Trees) == 0 {
			continue
		}
		rows := m.graph.Env.Trees.Open(f.Trees[0]).Cursor()
		for rows.Next() {
			if err := marker.Mark(ctx, bases.Doubt{Name: l.Name, Table: l, Keys: [][]byte{bytes.Clone(rows.Key())}, Column: -1}); err != nil {
				return err
			}
		}
		if err := rows.Err(); err != nil {
			return err
		}
	}
	return nil
}
