package regions

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
	"tabletrail/internal/regions/border"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A hold of a region's work shows in both logs, and either's curators can settle it. The hold of a full copy's work goes
// down too, so that the region's merges know those rows to be held and not rewritten. It is not marked as made at home,
// and so gets no review branch there.

// rehashedHolding returns the record of a split, with the other log's commits.
func (p *passage) rehashedHolding() (h *history.Holding, err error) {
	if h = p.commit.Holding(); h == nil {
		return nil, errors.New("the record of a split can't be read")
	}
	h.Tip, err = p.twinOf(h.Tip)
	for i := 0; i < len(h.Bases) && err == nil; i++ {
		h.Bases[i], err = p.twinOf(h.Bases[i])
	}
	h.Bases = slices.DeleteFunc(h.Bases, chunk.Hash.IsZero)
	return h, err
}

func holdingUp(ctx context.Context, p *passage, _ history.Field) (history.Fields, error) {
	h, err := p.rehashedHolding()
	if err != nil {
		return nil, err
	}
	return keep(ctx, p, h.Field())
}

// sayable matches the reasons for a hold that name no row and no value.
var sayable = regexp.MustCompile(`^(rule \S+|cell conflict|unique conflict): |^foreign_key conflict: the row that its |^its sync waits whole$`)

// censor returns what a region may read of the reasons for which a row waits.
func censor(reasons string) string {
	kept := slices.DeleteFunc(strings.Split(reasons, "; "), func(reason string) bool { return !sayable.MatchString(reason) })
	return cmp.Or(strings.Join(kept, "; "), "it clashes with work in the whole survey, or goes with a row that waits")
}

// ownHolding returns the record of a hold of the region's work, with only its own rows, and no reason that may name another.
func (p *passage) ownHolding(ctx context.Context) (history.Fields, error) {
	h, err := p.rehashedHolding()
	if err != nil {
		return nil, err
	}
	before, after := p.before.Edit(), p.after.Edit()
	var kept []tree.Edit
	places := p.from.Env.Trees.Open(h.Reasons).Cursor()
	for places.Next() {
		own, err := hasPlace(places.Key(), before, after)
		if err != nil {
			return nil, err
		}
		if own {
			kept = append(kept, tree.Edit{Key: bytes.Clone(places.Key()), Value: []byte(censor(string(places.Value())))})
		}
	}
	reasons, err := border.Apply(ctx, p.to.Env.Trees.Open(chunk.Hash{}), kept)
	h.Reasons = reasons.Root()
	return history.Fields{h.Field()}, errors.Join(places.Err(), err)
}

// hasPlace reports whether a record.RowPlace is that of a definition, or of a row in any of some versions of the tables.
func hasPlace(place []byte, versions ...*table.Editor) (bool, error) {
	name, _, _ := bytes.Cut(place, []byte{0})
	key, _ := record.KeyIn(place)
	if len(key) == 0 {
		return true, nil
	}
	for _, tables := range versions {
		if cells, err := cellsIn(tables, string(name), key); cells != nil || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// holdingDown lists, for the work of a full copy, only the region's rows and none of the reasons.
func holdingDown(ctx context.Context, p *passage, _ history.Field) (history.Fields, error) {
	if p.isOwnHold {
		return p.ownHolding(ctx)
	}
	h, errHolding := p.rehashedHolding()
	change, err := table.Diff(ctx, p.before, p.after)
	if err := errors.Join(errHolding, err); err != nil {
		return nil, err
	}
	reason := []byte("it waits in the whole survey")
	var places []tree.Edit
	for _, t := range change.Tables {
		if !table.SameSchema(t.From, t.To) {
			places = append(places, tree.Edit{Key: record.RowPlace(t.Layout().Name, nil), Value: reason})
		}
	}
	definitions := len(places)
	err = eachChange(change, func(l *table.Layout, c tree.Change) error {
		places = append(places, tree.Edit{Key: record.RowPlace(l.Name, bytes.Clone(c.Key)), Value: reason})
		return nil
	})
	if err != nil {
		return nil, err
	}
	reasons, err := border.Apply(ctx, p.to.Env.Trees.Open(chunk.Hash{}), places)
	part := history.Holding{Waits: h.Waits, Tip: h.Tip, Bases: h.Bases, Coauthored: h.Coauthored, Rows: len(places), Definitions: definitions, Reasons: reasons.Root()}
	return history.Fields{part.Field()}, err
}
