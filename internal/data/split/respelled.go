package split

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
)

// Ana respells a locked site, and then counts there. Taking her spelling out would take her counts along. A clash over the
// key doesn't, since they follow the site that stays. So a review may turn such a row down by a clash instead.

// A Respelling is the rows of a hold that have got new keys, and the rest of it.
type Respelling struct {
	// Keys are those that the rows had.
	Keys [][]byte
	// Rest is the hold without those rows. Its Keys are empty if that leaves nothing.
	Rest Hold
}

// respellingOf returns that of a hold, whose rows the backlog has picked. It is nil unless that would save somebody's work.
func (r Branch) respellingOf(ctx context.Context, b *backlog, h Hold) (*Respelling, error) {
	own := b.held.partsOf(h.To)
	if h.Inseparable || h.Rule != rules.Locked || len(own) != 1 || len(own[0].moves) == 0 || !b.onlyEditsRows() {
		return nil, nil
	}
	if worth, err := b.held.holdsWorkBeside(own[0]); !worth {
		return nil, err
	}
	respelling := &Respelling{Rest: Hold{Breach: h.Breach, Authors: h.Authors}}
	rest := []string{}
	for c, err := range own[0].heldChanges() {
		switch {
		case err != nil:
			return nil, err
		case !own[0].moved[string(c.Key)]:
			rest = append(rest, string(c.Key))
		case c.New == nil:
			respelling.Keys = append(respelling.Keys, slices.Clone(c.Key))
		case c.Old != nil: // the key has passed to another row
			return nil, nil
		}
	}
	respelling.Rest.Keys = rest
	if len(rest) == 0 {
		return respelling, nil
	}
	var err error
	respelling.Rest, _, err = r.describeOne(ctx, respelling.Rest.Breach)
	respelling.Rest.Authors = h.Authors
	return respelling, err
}

// holdsWorkBeside reports whether a row has been picked in another table that did more than follow its parent.
func (s *selection) holdsWorkBeside(parents *part) (bool, error) {
	for _, p := range s.parts {
		if p == parents {
			continue
		}
		written := slices.Clone(rowops.CellColumns(p.To))
		for _, link := range s.change.To.Links() {
			written = slices.DeleteFunc(written, func(i int) bool { return link.Child == p.To && slices.Contains(link.ChildColumns, i) })
		}
		for c, err := range table.DiffByID(p.heldChanges()) {
			was, _ := rowops.Decode(p.To, c.OldKey, c.Old) // a row that can't be read is refused by the merge
			now, _ := rowops.Decode(p.To, c.NewKey, c.New)
			if err != nil || was == nil || now == nil || !rowops.EqualValues(rowops.Pick(was, written), rowops.Pick(now, written)) {
				return err == nil, err
			}
		}
	}
	return false, nil
}
