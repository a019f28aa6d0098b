package conflict

import "tabletrail/internal/data/table"

// Where two sources have each made a table or a column of one name, the merge keeps the lower of their random IDs. So
// an ID may change from one turn to the next, and whatever is compared across turns goes by the first.

// firstIDs leads from each later ID of a table or a column to an earlier one.
type firstIDs map[table.ID]table.ID

// of returns the first ID of what has this one.
func (f firstIDs) of(id table.ID) table.ID {
	for f[id] != "" {
		id = f[id]
	}
	return id
}

// at returns a location under its first IDs.
func (f firstIDs) at(l location) location {
	return location{table: f.of(l.table), column: f.of(l.column), key: l.key}
}

// follow enters the IDs that change from one catalog to the next.
func (f firstIDs) follow(from, to *table.Catalog) {
	if from.Hash() == to.Hash() {
		return
	}
	for n, source := range table.MatchTables(from, to) {
		if source < 0 {
			continue
		}
		was, now := from.Tables[source], to.Tables[n]
		f.join(was.ID, now.ID)
		for i, source := range table.MatchColumns(was, now) {
			if source >= 0 {
				f.join(was.Columns[source].ID, now.Columns[i].ID)
			}
		}
	}
}

func (f firstIDs) join(was, now table.ID) {
	if was, now = f.of(was), f.of(now); was != now {
		f[now] = was
	}
}
