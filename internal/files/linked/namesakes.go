package linked

import (
	"maps"
	"slices"
	"strings"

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

// A nameOwner is a column of a table.
type nameOwner struct {
	Table  table.ID `json:"table"`
	Column table.ID `json:"column"`
	// TableName is the folded name that the table had. An older header lacks it.
	TableName string `json:"table_name,omitempty"`
}

func fullName(l *table.Layout, c table.Column) string { return table.Fold(l.Name + "." + c.Name) }

// noteFormerNames keeps the names that are given up, and lists the columns that take one from an earlier refresh.
func (r *refresher) noteFormerNames(jobs []job) {
	former := map[string]nameOwner{}
	maps.Copy(former, r.FormerNames)
	for _, j := range jobs {
		if j.from == nil || j.from.layer.FeatureID != "" {
			continue
		}
		for _, c := range j.from.Columns {
			former[fullName(j.from.Layout, c)] = nameOwner{j.from.ID, c.ID, table.Fold(j.from.Name)}
		}
	}
	for _, j := range jobs {
		if j.to.Layout == nil {
			continue
		}
		if r.hasPassedTableName(j, former) && !slices.Contains(r.next.PassedTables, j.to.ID) {
			r.next.PassedTables = append(r.next.PassedTables, j.to.ID)
		}
		for _, c := range j.to.Columns {
			name := fullName(j.to.Layout, c)
			owner, wasUsed := r.FormerNames[name]
			if wasUsed && (owner.Table != j.to.ID || owner.Column != c.ID) && !slices.Contains(r.next.PassedNames, c.ID) {
				r.next.PassedNames = append(r.next.PassedNames, c.ID)
			}
			delete(former, name)
		}
	}
	r.next.FormerNames = former
}

// hasPassedTableName reports whether a job's table takes the name of another, or has done so under an earlier ID.
// One whose rowids change counts as another.
func (r *refresher) hasPassedTableName(j job, former map[string]nameOwner) bool {
	if j.from != nil && table.Fold(j.from.Name) == table.Fold(j.to.Name) {
		return slices.Contains(r.PassedTables, j.from.ID) || j.from.layer.FeatureID == "" && j.renumbers()
	}
	for name, owner := range former {
		mayBeNamesake := owner.TableName == "" || owner.TableName == table.Fold(j.to.Name)
		if owner.Table != j.to.ID && mayBeNamesake && strings.HasPrefix(name, table.Fold(j.to.Name+".")) {
			return true
		}
	}
	return false
}

// underPassedNames returns those of a change's columns that have such a name. A deletion counts only if the table's has
// passed, or every column's.
func (s *sheet) underPassedNames(c table.RowChange, columns []int) []int {
	if c.New == nil && slices.Contains(s.file.PassedTables, s.ID) {
		return slices.Clone(columns)
	}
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
