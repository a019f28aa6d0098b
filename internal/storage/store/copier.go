package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/storage/chunk"
)

// A copier gathers records from elsewhere into drafts, for one goroutine. Damage is copied as it is, and stays known.
type copier struct {
	store  *Store
	drafts []*draft
	buf    []byte
}

func (c *copier) copy(src source, e entry) error {
	record, err := src.record(e, &c.buf)
	if err != nil {
		return err
	}
	if len(c.drafts) > 0 {
		if err := c.drafts[0].add(e.hash, record, e.hasRefs); !errors.Is(err, errDraftFull) {
			return err
		}
		if _, err := c.drafts[0].seal(); err != nil {
			return err
		}
	}
	c.drafts = slices.Insert(c.drafts, 0, c.store.newDraft())
	return c.drafts[0].add(e.hash, record, e.hasRefs)
}

func (c *copier) close() {
	for _, d := range c.drafts {
		d.close()
	}
}

// rewrite copies the chunks of some packs that keep accepts, and seals the copies.
func (c *copier) rewrite(ctx context.Context, packs []*pack, keep func(*pack, chunk.Hash) (bool, error)) ([]packInfo, error) {
	for _, p := range packs {
		for _, e := range inFileOrder(p) {
			ok, err := keep(p, e.hash)
			if ok && err == nil {
				err = c.copy(p, e)
			}
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			}
		}
	}
	return sealAll(c.drafts)
}

// rescue copies from lost every chunk that present lacks, and that root or a chunk of fresh leads to.
// A reference that neither has was dangling already, and stays so.
func (c *copier) rescue(root chunk.Hash, fresh, present, lost sources) (err error) {
	todo := []chunk.Hash{root}
	for _, src := range fresh {
		for _, e := range inFileOrder(src) {
			if todo, err = appendMissingRefs(todo, fresh, e, present); err != nil {
				return err
			}
		}
	}
	for len(todo) > 0 {
		h := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if present.has(h) || asSources(c.drafts).has(h) {
			continue
		}
		src, e, err := lost.best(h)
		if src != nil {
			copyErr := c.copy(src, e)
			todo, err = appendMissingRefs(todo, lost, e, present)
			err = errors.Join(copyErr, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// appendMissingRefs appends the chunks that e refers to and that present lacks.
func appendMissingRefs(list []chunk.Hash, from sources, e entry, present sources) ([]chunk.Hash, error) {
	if !e.hasRefs {
		return list, nil
	}
	data, _, err := from.get(e.hash, nil)
	for _, h := range refsOf(data) {
		if !present.has(h) {
			list = append(list, h)
		}
	}
	return list, err
}
