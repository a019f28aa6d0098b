package conflict

import (
	"context"

	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/split"
)

// A row whose new key is turned down is made to clash, and gets the answer ours. Its children then follow the old key.
// If the merge doesn't give just that clash, the row is taken out with all that is under it.

// spare returns a hold without the rows that can be turned down so, and the doubts that make those clash.
func (t *turn) spare(h split.Hold) (_ split.Hold, doubts []bases.Doubt) {
	if h.Respelling == nil || t.sparesNone {
		h.Respelling = nil
		return h, nil
	}
	for _, key := range h.Respelling.Keys {
		doubts = append(doubts, bases.Doubt{Name: h.Name, Table: h.From, Keys: [][]byte{key}, Column: -1})
	}
	rest := h.Respelling.Rest
	rest.Respelling = h.Respelling
	return rest, doubts
}

// respelledIn returns the conflicts over the turn's respelled rows. It leaves out any that is about more than one row
// which both sides have.
func (t *turn) respelledIn(found *record.Ledger) (clashes []*record.Conflict, err error) {
	for _, d := range t.respelled {
		for c, err := range found.All(record.RowPlace(d.Name, d.Keys[0])) {
			if err != nil {
				return nil, err
			}
			if c.OverTrackedRow() && c.Table.ID == d.Table.ID && c.Sides[Theirs].Data != nil && c.Sides[Ours].Is(c.Sides[Theirs].ID()) {
				clashes = append(clashes, c)
				break
			}
		}
	}
	return clashes, nil
}

// requireRespelled has the turn start again, unless each of its respelled rows has clashed.
func (t *turn) requireRespelled(found *record.Ledger) error {
	clashes, err := t.respelledIn(found)
	if len(clashes) == len(t.respelled) || err != nil {
		return err
	}
	t.sparesNone = true
	return errAgain
}

// keepSpellings answers those clashes.
func (t *turn) keepSpellings(ctx context.Context) error {
	clashes, err := t.respelledIn(t.open.conflicts)
	for i := 0; i < len(clashes) && err == nil; i++ {
		err = t.open.carryOut(ctx, clashes[i], Answer{Take: Ours.String()})
	}
	return err
}
