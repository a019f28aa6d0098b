package store

import (
	"errors"
	"slices"

	"tabletrail/internal/storage/chunk"
)

// A rescue takes back the chunks that a collection dropped, and that new ones turn out to need. It stores them whole.
type rescue struct {
	*copier
	present sources
	// all are those and the lost ones, since a patch may be in one and its base in the other.
	all  sources
	todo []chunk.Hash
}

// rescue copies from lost every chunk that present lacks, and that root or a chunk of fresh leads to or is a patch of.
// So it does each box that was put and never published. A reference that neither has was dangling already, and stays so.
func (c *copier) rescue(root chunk.Hash, fresh, present, lost sources) error {
	r := &rescue{copier: c, present: present, all: slices.Concat(present, lost), todo: append(boxesIn[*draft](lost), root)}
	for _, src := range fresh {
		for _, e := range inFileOrder(src) {
			if err := errors.Join(r.followRefs(e), r.takeBase(src, e)); err != nil {
				return err
			}
		}
	}
	for len(r.todo) > 0 {
		h := r.todo[len(r.todo)-1]
		r.todo = r.todo[:len(r.todo)-1]
		if present.has(h) {
			continue
		}
		if err := r.take(h); err != nil {
			return err
		}
	}
	return nil
}

// followRefs lists the chunks that e refers to and that present lacks.
func (r *rescue) followRefs(e entry) error {
	if !e.hasRefs {
		return nil
	}
	data, _, err := r.all.get(e.hash, nil, nil)
	r.todo = append(r.todo, slices.DeleteFunc(refsOf(data), r.present.has)...)
	return err
}

func (r *rescue) takeBase(src source, e entry) error {
	if !e.isPatch {
		return nil
	}
	record, err := src.record(e, &r.buf)
	if err != nil {
		return err
	}
	base, ok := baseNamedBy(e.hash, record)
	if !ok {
		return badChecksum(src, e)
	}
	if r.present.hasWhole(base) {
		return nil
	}
	return r.take(base)
}

func (r *rescue) take(h chunk.Hash) error {
	if asSources(r.drafts).has(h) {
		return nil
	}
	src, e, err := r.all.best(h)
	if src == nil {
		return err
	}
	data, err := r.all.read(src, e, nil, nil)
	if err != nil {
		return err
	}
	r.todo = append(r.todo, refsOf(data)...)
	r.buf = encodeRecord(r.buf, h, data)
	return r.add(entry{h, extent{hasRefs: hasRefs(data)}}, r.buf, lasting)
}
