package split

import (
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A backlog may delete a parent, and then drop the foreign key or the parent's table. No tie is then left between the
// cascade and its cause, so whatever looks like the cascade waits with anything that waits in the tables above.

// findUnlinkedChildren adds such rows to passed.
func (s *selection) findUnlinkedChildren() error {
	links := s.change.From.Links()
	for _, link := range links {
		if link.Broken != nil || !changesChildren(link.OnDelete) || s.keepsAction(link) {
			continue
		}
		above := claimsOutside(s.claimsToAnyRowAbove(links, link), nil)
		for _, p := range s.partsOf(link.Child) {
			if err := p.noteUnlinked(link, above); err != nil {
				return err
			}
		}
		s.wanted = nil // it lacks these
	}
	return nil
}

// keepsAction reports whether the backlog still has a foreign key of the base, with its action on a deletion.
func (s *selection) keepsAction(old *table.Link) bool {
	isOne := func(was, now *table.Layout) bool { return isVersionOf(was)(now) || named(was.Name)(now) }
	return slices.ContainsFunc(s.change.To.Links(), func(link *table.Link) bool {
		return link.Broken == nil && link.OnDelete == old.OnDelete && isOne(old.Child, link.Child) && isOne(old.Target, link.Target)
	})
}

// noteUnlinked gives some claims to the rows that are as the action of one of the base's foreign keys may have left them.
func (p *part) noteUnlinked(link *table.Link, claims []claim) error {
	if p.To == nil || len(claims) == 0 {
		return nil
	}
	columns := rowops.Pick(table.MatchColumns(p.To, link.Child), link.ChildColumns)
	reader := rowops.NewChangeReader(p.To)
	for change, err := range p.Rows {
		was, now, err := reader.Read(change, err)
		if err != nil {
			return err
		}
		isWritten := func(i int) bool { return i >= 0 && rowops.Wrote(was, now, i) }
		if was != nil && (now == nil || link.OnDelete != "CASCADE" && slices.ContainsFunc(columns, isWritten)) {
			key := string(change.Key)
			p.passed[key] = append(p.passed[key], claims...)
		}
	}
	return nil
}
