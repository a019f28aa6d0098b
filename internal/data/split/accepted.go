package split

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// A branch may grow while a curator reviews it. Her review is then joined with the longer branch, which holds the rows
// that she has accepted once more. No rule holds those again, unless the later work has changed them.

// acceptedKeys returns those of a part's rows which a curator's review in the backlog took in, just as they are now.
func (s *Splitter) acceptedKeys(ctx context.Context, b *backlog, p *part) (map[string]bool, error) {
	accepted := map[string]bool{}
	if b.unjoined == nil {
		return accepted, nil
	}
	for _, c := range b.unjoined.input.Brought {
		if !c.IsReview() || c.TurnsDown() || !s.Rules.Trusts(c.Author) {
			continue
		}
		keys, err := b.keysLeftAsBy(ctx, c, p)
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			accepted[key] = true
		}
	}
	return accepted, nil
}

// keysLeftAsBy is acceptedKeys for one review.
func (b *backlog) keysLeftAsBy(ctx context.Context, review *history.Commit, p *part) ([]string, error) {
	taken, err := b.graph.BroughtBy(review)
	if err != nil {
		return nil, err
	}
	keys, err := b.heldBy(ctx, taken, p)
	if len(keys) == 0 || err != nil {
		return nil, err
	}
	since, err := b.graph.Delta(ctx, review, b.tip())
	at := slices.IndexFunc(since.Tables, func(t table.TableDelta) bool { return slices.Contains(b.held.partsOf(t.Layout()), p) })
	if at < 0 || err != nil {
		return keys, err
	}
	changed := map[string]bool{}
	for change, err := range since.Tables[at].Rows {
		if err != nil {
			return nil, err
		}
		changed[string(change.Key)] = true
	}
	return slices.DeleteFunc(keys, func(key string) bool { return changed[key] }), nil
}
