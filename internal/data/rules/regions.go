package rules

import (
	"slices"
	"strings"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules/fence"
	"tabletrail/internal/data/table"
)

// newRegions holds the rows to which a member gives a region that has not been made, since that may be a slip. Only the
// whole survey lists its regions.
func (r Rules) newRegions(delta table.Delta) (breaches []Breach, err error) {
	if !r.listsRegions() {
		return nil, nil
	}
	term := fence.ParseLock(r.Rows[Regions], r.catalog)
	root := r.catalog.Table(term.Table)
	if root == nil || root.Position(term.Column) < 0 {
		return nil, nil
	}
	id := root.Columns[root.Position(term.Column)].ID
	for _, t := range delta.Tables {
		if t.To == nil || t.To.ID != root.ID {
			continue
		}
		at := slices.IndexFunc(t.To.Columns, func(c table.Column) bool { return c.ID == id })
		b := Breach{Rule: Regions, From: t.From, To: t.To, Name: t.To.Name, Reason: "gives rows of " + t.To.Name + " a region that doesn't exist"}
		if at < 0 {
			continue
		}
		if b.Keys, err = r.inNewRegions(t, at); err != nil {
			return nil, err
		}
		if len(b.Keys) > 0 {
			breaches = append(breaches, b)
		}
	}
	return breaches, nil
}

func (r Rules) listsRegions() bool {
	for name := range r.Rows {
		if strings.HasPrefix(name, RegionsPrefix) {
			return r.catalog != nil
		}
	}
	return false
}

func (r Rules) inNewRegions(t table.TableDelta, column int) (keys []string, err error) {
	reader := rowops.NewChangeReader(t.To)
	for c, err := range t.Rows {
		was, now, err := reader.Read(c, err)
		if err != nil {
			return nil, err
		}
		if now == nil || now.Column(column).IsNull() || was != nil && !rowops.Wrote(was, now, column) {
			continue
		}
		if r.Rows[RegionsPrefix+string(now.Column(column).AppendText(nil))] == "" {
			keys = append(keys, string(c.Key))
		}
	}
	return keys, nil
}
