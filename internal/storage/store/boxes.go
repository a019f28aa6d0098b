package store

import (
	"context"

	"tabletrail/internal/storage/chunk"
)

// A box may be named by a cell that no commit has yet, and a cell is no reference. So the store drops no box unasked,
// whether or not the root leads to it. One that it doesn't lead to is a stray.

// Destroy puts blanks in place of some boxes, whether it has them or not, and rewrites each file that has held one.
// With dropsStrays it drops all other strays too, earlier blanks among them. It may be cut short, and repeated.
func (s *Store) Destroy(ctx context.Context, boxes []chunk.Hash, dropsStrays bool) error {
	e := effort{spare: 25, leastDead: 0.1, destroyed: map[chunk.Hash]bool{}, dropsStrays: dropsStrays}
	s.cut() // a draft takes no second copy
	for _, h := range boxes {
		e.destroyed[h] = true
		if s.HasBlank(h) {
			continue
		}
		if err := s.add(h, chunk.Blank(h), lasting); err != nil {
			return asFault(err)
		}
	}
	if err := s.Update(func(root chunk.Hash) (chunk.Hash, error) { return root, nil }); err != nil {
		return err
	}
	s.hasDestroyed.Store(true)
	_, err := s.drop(ctx, e)
	return err
}

// sweepAfresh removes the files that are no longer used. Windows keeps one for as long as any store has it mapped.
func (s *Store) sweepAfresh() {
	if t, err := open(s.fs, s.dir, s.limits); err == nil {
		_ = t.locked(func(*view) error { return nil }) // the next writer tries again
		_ = t.Close()
	}
}

// HasBlank reports whether a blank stands in a box's place, so that its contents can't be put.
func (s *Store) HasBlank(box chunk.Hash) bool {
	if !s.Holds(box) {
		return false
	}
	data, err := s.Get(box)
	return err == nil && chunk.IsBlank(data)
}

// Fill is Replace, but it also gives a blank its contents back.
func (s *Store) Fill(data []byte) (chunk.Hash, error) {
	h := chunk.Sum(data)
	if chunk.IsBlank(data) || !h.IsBox() || !s.HasBlank(h) {
		return s.Replace(data)
	}
	s.cut()
	return h, s.add(h, data, lasting)
}

// judgeBox is for an entry of a box that marking did not reach. It keeps a stray's newest copy, or else finds whether
// the entry's bytes must leave the disk.
func (c *collection) judgeBox(n *census, number int, box chunk.Hash) {
	p, isDestroyed := n.pack, c.effort.destroyed[box]
	if !p.hidden(number) && (isDestroyed || !c.effort.dropsStrays) {
		if best, _, err := c.sound.best(box); best == source(p) || err != nil {
			c.live[p].set(number)
			return
		}
	}
	n.mustGo = n.mustGo || isDestroyed || c.effort.dropsStrays
}

// boxesIn returns the hashes of those that some sources have, if they are of a type.
func boxesIn[S source](list sources) (boxes []chunk.Hash) {
	for _, src := range list {
		if _, isWanted := src.(S); !isWanted {
			continue
		}
		for e := range src.entries() {
			if e.hash.IsBox() {
				boxes = append(boxes, e.hash)
			}
		}
	}
	return boxes
}
