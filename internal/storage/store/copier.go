package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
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
	return c.add(e, record, lasting)
}

func (c *copier) add(e entry, record []byte, life lifetime) error {
	if len(c.drafts) > 0 && c.drafts[0].life == life {
		if err := c.drafts[0].add(e, record); !errors.Is(err, errDraftFull) {
			return err
		}
	}
	if len(c.drafts) > 0 {
		if _, err := c.drafts[0].seal(); err != nil {
			return err
		}
	}
	c.drafts = slices.Insert(c.drafts, 0, c.store.newDraft(life))
	return c.drafts[0].add(e, record)
}

func (c *copier) close() {
	for _, d := range c.drafts {
		d.close()
	}
}

// rewrite copies the chunks of some packs that keep accepts, and seals the copies. It keeps lifetimes apart.
func (c *copier) rewrite(ctx context.Context, packs []*pack, keep func(p *pack, number int, e entry) bool) ([]packInfo, error) {
	groups := byLifetime(packs)
	for _, p := range slices.Concat(groups[:]...) {
		want := func(number int, e entry) bool { return keep(p, number, e) }
		add := func(e entry, record []byte) error { return cmp.Or(c.add(e, record, p.Lifetime.known()), ctx.Err()) }
		if err := p.sweep(want, add); err != nil {
			return nil, err
		}
	}
	return sealAll(c.drafts)
}
