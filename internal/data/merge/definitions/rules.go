package definitions

import (
	"cmp"
	"slices"
	"strings"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// constraintsOn counts the constraints that read a column.
func constraintsOn(l *table.Layout, c *table.Column) (n int) {
	for _, r := range schemaops.RulesOf(l.Schema) {
		if (r.Index == nil || r.Index.Unique) && slices.Contains(r.Columns(l), l.Position(c.Name)) {
			n++
		}
	}
	return n
}

// A placedRule is a rule with its table, and the sides that have it.
type placedRule struct {
	schemaops.Rule
	plan *Table
	has  [3]bool
	// replaces says that it is a foreign key, and that the base has one from those columns which neither side has kept.
	replaces bool
}

// mergeRules gives each planned schema its rules. Where two have one name, or are rival foreign keys, it keeps ours, and returns the pairs,
// each at the places of its sides. A disputed rule that one side lacks has no rival there.
func (m *merger) mergeRules(renamings [3]*schemaops.Renaming, views []table.View) (rivals [][3]*placedRule) {
	var all []*placedRule
	taken := schemaops.TakenNames{}
	for _, v := range views {
		taken.Add(v.Name)
	}
	for _, p := range m.plans {
		taken.Add(p.schema.Name)
		var sides [3][]schemaops.Rule
		for side, l := range p.Sides {
			if p.Only == Base || p.Only == Side(side) {
				sides[side] = renamings[side].Rules(l)
			}
		}
		all = append(all, m.mergeRuleLists(p, sides)...)
	}
	kept := map[*Table][]schemaops.Rule{}
	for _, r := range all {
		if pair, clashes := m.clashOf(r, all); clashes {
			rivals = append(rivals, pair)
			if !r.has[Ours] || r.PrivateColumn(r.plan.schema) != "" {
				continue
			}
		}
		kept[r.plan] = append(kept[r.plan], taken.Admit(r.Rule))
	}
	for _, p := range m.plans {
		schemaops.SetRules(&p.schema, kept[p])
	}
	return rivals
}

// clashOf returns the rules that clash because of one, at the places of their sides. Two rivals are found from theirs.
func (m *merger) clashOf(r *placedRule, all []*placedRule) (pair [3]*placedRule, clashes bool) {
	if r.has[Ours] == r.has[Theirs] {
		return pair, false
	}
	own := Ours
	if r.has[Theirs] {
		own = Theirs
	}
	pair[own] = r
	if r.plan.Only == Base && r.PrivateColumn(r.plan.schema) != "" {
		return pair, true
	}
	for _, other := range all {
		if !other.has[own] && r.sharesNameWith(other) {
			pair[own.Other()] = other
		}
	}
	if own == Ours {
		return pair, pair[Theirs] == nil && m.isDisputed(r)
	}
	pair[Ours] = cmp.Or(pair[Ours], m.rivalOf(r, all))
	return pair, pair[Ours] != nil || m.isDisputed(r)
}

// sharesNameWith reports whether two rules have a name that only one of them can keep.
func (r *placedRule) sharesNameWith(other *placedRule) bool {
	return r.SameName(other.Rule) && r.IsGlobal() == other.IsGlobal() && (r.IsGlobal() || r.plan == other.plan)
}

// isDisputed reports whether two decisions differ about a rule. If they differ on all of its table's
// constraints, the conflict over those speaks for it.
func (m *merger) isDisputed(r *placedRule) bool {
	base := r.plan.Sides[Base]
	if base == nil || r.plan.Only != Base || r.plan.Clashes&^record.OfName != 0 {
		return false
	}
	return m.Unknown[base.ID]&m.Unknown[record.NamedID(r.Name())]&record.OfRule != 0
}

// rivalOf is for a foreign key that only theirs has. It returns one that only ours has from the same columns, if the two
// say different things about one parent, or have both replaced one of the base's.
func (m *merger) rivalOf(r *placedRule, all []*placedRule) *placedRule {
	if r.ForeignKey == nil || r.has[Ours] {
		return nil
	}
	for _, ours := range all {
		if ours.plan != r.plan || !ours.has[Ours] || ours.has[Theirs] || !ours.RefersFrom(r.Rule) || m.demandOf(ours) == m.demandOf(r) {
			continue
		}
		if r.replaces || table.Fold(ours.ForeignKey.Parent) == table.Fold(r.ForeignKey.Parent) {
			return ours
		}
	}
	return nil
}

// demandOf returns what a foreign key asks of the merged tables.
func (m *merger) demandOf(r *placedRule) string {
	for _, p := range m.plans {
		if table.Fold(p.schema.Name) == table.Fold(r.ForeignKey.Parent) {
			return r.Demand(p.schema.Key)
		}
	}
	return r.Demand(nil)
}

// mergeRuleLists keeps the rules that both sides have, and those that one added. The order is alike from either side.
func (m *merger) mergeRuleLists(p *Table, sides [3][]schemaops.Rule) (merged []*placedRule) {
	var meanings [3][]string
	for side, rules := range sides {
		for _, r := range rules {
			meanings[side] = append(meanings[side], r.Meaning())
		}
	}
	spelling := func(side Side) string {
		var text strings.Builder
		for _, r := range sides[side] {
			text.WriteString(r.String() + "\n")
		}
		return text.String()
	}
	dropped := slices.DeleteFunc(slices.Clone(sides[Base]), func(r schemaops.Rule) bool {
		return slices.Contains(meanings[Ours], r.Meaning()) || slices.Contains(meanings[Theirs], r.Meaning())
	})
	lead := Ours
	if ours := spelling(Ours); chooseSpelling(spelling(Base), ours, spelling(Theirs)) != ours {
		lead = Theirs
	}
	for _, side := range [...]Side{lead, lead.Other()} {
		for i, r := range sides[side] {
			placed := &placedRule{Rule: r, plan: p, replaces: slices.ContainsFunc(dropped, r.RefersFrom)}
			for other := range sides {
				placed.has[other] = slices.Contains(meanings[other], meanings[side][i])
			}
			added := !placed.has[Base] || m.isUnknown(record.NamedID(cmp.Or(r.Name(), "\x00")))
			if both := placed.has[side.Other()]; both && side == lead || !both && added {
				merged = append(merged, placed)
			}
		}
	}
	return merged
}

// describe returns the rule as SQL that also names the table of an index.
func (r *placedRule) describe() string {
	text := r.String()
	if r.IsGlobal() {
		text += " ON " + r.plan.Layout.Name
	}
	if column := r.PrivateColumn(r.plan.schema); column != "" {
		text += " -- goes with any answer while " + column + " is private"
	}
	return text
}
