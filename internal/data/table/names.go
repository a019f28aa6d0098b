package table

// LaterNames returns what each table of from, and its columns, are called in to. Whatever is gone keeps its name.
func LaterNames(from, to *Catalog) []Names {
	names := make([]Names, len(from.Tables))
	for i, l := range from.Tables {
		names[i].Table = l.Name
		for _, c := range l.Columns {
			names[i].Columns = append(names[i].Columns, c.Name)
		}
	}
	for i, source := range MatchTables(from, to) {
		if source < 0 {
			continue
		}
		names[source].Table = to.Tables[i].Name
		for n, column := range MatchColumns(from.Tables[source], to.Tables[i]) {
			if column >= 0 {
				names[source].Columns[column] = to.Tables[i].Columns[n].Name
			}
		}
	}
	return names
}
