package merging

import (
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// Made is a sealed batch, as one process tells another of it. Its commits and its tables are on the laptop's disk.
type Made struct {
	Before history.Refs
	Record format.Record
	Lanes  []string
	// Fresh are the commits that it has written, and Derived those of them that follow from their parents.
	Fresh, Derived []chunk.Hash
	// TooSlow, if it is set, stands alone. It is the tip of an entry whose merge was given up.
	TooSlow chunk.Hash
}

// passOn saves a sealed batch, and tells of it.
func (b *Batch) passOn(tell func(Made)) error {
	if err := b.client.MakeDurable(); err != nil {
		return err
	}
	made := Made{Before: b.before, Record: b.Record, Lanes: slices.Collect(maps.Keys(b.lanes))}
	for _, c := range b.fresh {
		made.Fresh = append(made.Fresh, c.Hash)
		if b.client.Repo.Graph.Signatures.HasDerived(c.Hash) {
			made.Derived = append(made.Derived, c.Hash)
		}
	}
	tell(made)
	return nil
}

// become makes an empty batch the one that was made of some parts, unless a ref that it rests on has moved since.
func (b *Batch) become(made Made, parts []Part) (err error) {
	g := b.client.Repo.Graph
	for _, name := range made.Lanes {
		b.lanes[name] = &lane{graph: g, name: name}
	}
	if slices.ContainsFunc(remote.MovesBetween(made.Before, b.before), b.restsOn) {
		return errBranchMoved
	}
	if err := b.client.Repo.Store.Refresh(); err != nil {
		return err
	}
	if b.fresh, err = g.LoadAll(made.Fresh); err != nil {
		return err
	}
	for _, commit := range made.Derived {
		g.Signatures.NoteDerived(commit)
	}
	b.Record = made.Record
	b.Record.Apply(b.refs)
	for name, l := range b.lanes {
		if head, exists := b.refs[name]; exists {
			if l.head, err = g.Load(head); err != nil {
				return err
			}
			g.Anchor(head)
		}
	}
	for _, work := range b.Record.Tips {
		tip, err := g.Load(work.Head)
		if err != nil {
			return err
		}
		b.tips = append(b.tips, tip)
	}
	if b.lastItem, err = parts[len(parts)-1].item(g); err != nil {
		return err
	}
	return b.check()
}
