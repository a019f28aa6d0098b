package split

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A referrer is a changed row, by its table's position in the change. With no key, it may be any row of that table.
type referrer struct {
	table int
	key   []byte
}

// referrersTo returns the backlog's rows that refer, or did refer, to one that a review holds. The branch may have another row
// under a held one's key. It hasn't where only other cells wait, unless the held work left no marks.
func (b *backlog) referrersTo(ctx context.Context, review *history.Commit, held *dispute.Holdings) (found []referrer, err error) {
	work, err := b.graph.WorkBehind(review)
	if err != nil {
		return nil, err
	}
	unmarked := slices.ContainsFunc(work, func(c *history.Commit) bool { return !c.KeepsIDs() })
	for i, t := range b.change.Tables {
		for _, link := range b.change.To.Links() {
			if link.Child.ID != t.Layout().ID {
				continue
			}
			keys, err := childrenOfHeld(ctx, held, link, t, unmarked)
			if err != nil {
				return nil, err
			}
			for _, key := range keys {
				found = append(found, referrer{table: i, key: key})
			}
		}
	}
	return found, nil
}

// childrenOfHeld is referrersTo for one foreign key.
func childrenOfHeld(ctx context.Context, held *dispute.Holdings, link *table.Link, children table.TableDelta, unmarked bool) (keys [][]byte, err error) {
	anyRow := [][]byte{nil}
	if some, err := held.HasTable(link.Parent); !some {
		return nil, err
	}
	if link.Broken != nil {
		return anyRow, nil
	}
	waiting, err := held.Change(ctx)
	at := slices.IndexFunc(waiting.Tables, func(t table.TableDelta) bool {
		return table.SameSchema(t.From, link.Target) && table.SameSchema(t.To, link.Target)
	})
	if at < 0 || err != nil {
		return anyRow, err
	}
	referred, err := keysByParent(link, children)
	if err != nil {
		return nil, err
	}
	for c, err := range newTie(link.Target, link.TargetColumns, link.TargetColumns, false).claimsIn(waiting.Tables[at], unmarked) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, referred[c]...)
		delete(referred, c)
	}
	return keys, nil
}

// keysByParent returns the keys of some changed rows, by the parents that they have and had.
func keysByParent(link *table.Link, children table.TableDelta) (map[claim][][]byte, error) {
	toParent := newTie(link.Target, link.TargetColumns, link.ChildColumns, true)
	reader := rowops.NewChangeReader(children.Layout())
	keys := map[claim][][]byte{}
	for change, err := range children.Rows {
		was, now, err := reader.Read(change, err)
		if err != nil {
			return nil, err
		}
		for _, c := range slices.Compact([]claim{toParent.claimOfRow(was), toParent.claimOfRow(now)}) {
			if c != (claim{}) {
				keys[c] = append(keys[c], bytes.Clone(change.Key))
			}
		}
	}
	return keys, nil
}
