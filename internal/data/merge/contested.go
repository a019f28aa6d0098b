package merge

import "tabletrail/internal/data/table"

// A merge commit holds only the rows that come out otherwise than its sources' edits leave them. Nearly always those are
// the rows that both sides changed, so naming these spares the commit a comparison of the tables.

// mostContested bounds the keys that a source keeps for one table.
const mostContested = 1000

func (s *step) noteContested() {
	if s.base.Data != nil || s.catalogs[Base].Hash() != s.catalogs[Theirs].Hash() {
		return
	}
	s.contested = map[table.ID][][]byte{}
	for _, p := range s.plans {
		isPlain := p.Only == Base && !p.rewritten && p.Layout == p.Sides[Ours] && table.SameSchema(p.Layout, p.Sides[Theirs])
		if isPlain && p.moves != nil && len(p.moves.Contested) <= mostContested {
			s.contested[p.Layout.ID] = p.moves.Contested
		}
	}
}

// contestedKeys returns those of all the sources, for the tables for which each has them.
func (m *Merger) contestedKeys(catalog *table.Catalog) map[table.ID][][]byte {
	all := map[table.ID][][]byte{}
	for _, l := range catalog.Tables {
		for i := range m.sources {
			keys, listed := m.sources[i].contested[l.ID]
			if !listed {
				delete(all, l.ID)
				break
			}
			all[l.ID] = append(all[l.ID], keys...)
		}
	}
	return all
}
