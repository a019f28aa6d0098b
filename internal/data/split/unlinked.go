package split

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A backlog may delete a parent, and then drop the foreign key or the parent's table. No tie is then left between the
// cascade and its cause, so whatever looks like the cascade waits with anything that waits in the tables above.

// findUnlinkedChildren adds such rows to passed. The foreign key may be the base's, or one that came and went.
func (s *selection) findUnlinkedChildren(g *history.Graph, brought []*history.Commit) error {
	work, err := g.WorkIn(brought)
	if err != nil {
		return err
	}
	links := slices.Clone(s.change.From.Links())
	seen := map[chunk.Hash]bool{s.change.From.Hash(): true, s.change.To.Hash(): true}
	for _, c := range work {
		if !seen[c.Catalog] {
			seen[c.Catalog] = true
			catalog, err := g.Catalog(c)
			if err != nil {
				return err
			}
			links = withNewLinks(links, catalog.Links())
		}
	}
	tables := slices.Concat(s.change.To.Tables, s.change.From.Tables)
	for _, c := range work {
		links = withNewLinks(links, c.Fields.Cascades(tables))
	}
	return s.findUnlinkedIn(links)
}

// withNewLinks adds to some links those of others that join other tables, or have another action.
func withNewLinks(links, others []*table.Link) []*table.Link {
	known := links
	for _, link := range others {
		isSame := func(old *table.Link) bool {
			return old.Broken == nil && old.OnDelete == link.OnDelete && old.Child.ID == link.Child.ID && old.Target.ID == link.Target.ID
		}
		if link.Broken == nil && !slices.ContainsFunc(known, isSame) {
			links = append(links, link)
		}
	}
	return links
}

// findUnlinkedIn is findUnlinkedChildren, given all those foreign keys.
func (s *selection) findUnlinkedIn(links []*table.Link) error {
	for _, link := range links {
		if link.Broken != nil || !ChangesChildren(link.OnDelete) || s.keepsAction(link) {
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

// keepsAction reports whether the backlog still has an earlier foreign key, with its action on a deletion.
func (s *selection) keepsAction(old *table.Link) bool {
	isOne := func(was, now *table.Layout) bool { return isVersionOf(was)(now) || named(was.Name)(now) }
	return slices.ContainsFunc(s.change.To.Links(), func(link *table.Link) bool {
		return link.Broken == nil && link.OnDelete == old.OnDelete && isOne(old.Child, link.Child) && isOne(old.Target, link.Target)
	})
}

// noteUnlinked gives some claims to the rows that are as the action of an earlier foreign key may have left them.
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
