package linked

import (
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// QGIS saves by the names that it has read, and nothing shows that it has a .sqlite file open. So if a name passes from
// one column or table to another, the edits under it are in doubt until the programs have been reloaded.
// So are those of a table whose rowids become its keys.

// notePassedNames lists the columns that have taken such names.
func (r *refresher) notePassedNames(jobs []job) {
	for _, j := range jobs {
		at := slices.IndexFunc(jobs, func(other job) bool {
			return j.to.Layout != nil && other.from != nil && table.Fold(other.from.Name) == table.Fold(j.to.Name)
		})
		if at < 0 || jobs[at].from.layer.FeatureID != "" {
			continue
		}
		former := jobs[at].from
		sources := table.MatchColumns(former.Layout, j.to.Layout)
		for i, c := range j.to.Columns {
			namesake := former.Position(c.Name)
			hasPassed := namesake >= 0 && (former != j.from || namesake != sources[i] || j.renumbers())
			if hasPassed && !slices.Contains(r.next.PassedNames, c.ID) {
				r.next.PassedNames = append(r.next.PassedNames, c.ID)
			}
		}
	}
}

// underPassedNames returns those of a change's columns that have such a name. A deletion counts only if the table's has passed.
func (s *sheet) underPassedNames(c table.RowChange, columns []int) []int {
	if len(s.file.PassedNames) == 0 || c.New == nil && len(s.passedNames()) < len(s.Columns) {
		return nil
	}
	row, _ := rowops.Decode(s.Layout, c.NewKey, c.New) // which this program has just encoded
	return slices.DeleteFunc(slices.Clone(columns), func(i int) bool {
		return !slices.Contains(s.file.PassedNames, s.Columns[i].ID) || c.Old == nil && row[i].IsNull()
	})
}

// passedNames returns those that the sheet has.
func (s *sheet) passedNames() (names []string) {
	for _, c := range s.Columns {
		if slices.Contains(s.file.PassedNames, c.ID) {
			names = append(names, c.Name)
		}
	}
	return names
}
