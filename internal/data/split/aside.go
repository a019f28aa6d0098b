package split

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// Whatever builds on a backlog that waits whole must wait too. That won't do for a region's sync, on which all its region
// builds. Such a backlog is set aside instead: it gets a split whose first commit puts everything back, and which the shared
// branch passes without merging it. Where the base is unknown, that commit has what the shared branch has. No clash is then
// left to ask about, so the split records a rule's hold, which only a review by name can answer.

// An Aside says why a backlog is set aside. In the zero value, it is only that its clashes can't be split off.
type Aside struct {
	// ByRule says that a rule holds some of it.
	ByRule bool
	// Failures counts the attempts at it that have failed. After two, not even its base is worked out by a merge.
	Failures int
}

// SetAside returns such a split. The merger is left as it is, and has all that shared has.
func (s *Splitter) SetAside(ctx context.Context, m *merge.Merger, shared *history.Ancestry, tip *history.Commit, why Aside) (Outcome, error) {
	input, err := inputAside(ctx, m, shared, tip, why)
	if err != nil {
		return Outcome{}, err
	}
	ours, _ := m.State()
	back, disputed, err := realBase(ctx, s.Graph, input, ours)
	if err != nil {
		return Outcome{}, err
	}
	change, err := bases.Version{Data: &back}.ChangesTo(ctx, s.Graph, input.Theirs)
	if err != nil {
		return Outcome{}, err
	}
	var breaches []rules.Breach
	switch {
	case why.Failures > 0:
		breaches = holdingAll(change, "could not be merged with the whole survey")
	case disputed:
		breaches = holdingAll(change, "differs from what has been decided in the whole survey")
	case why.ByRule:
		if breaches, err = s.breachesAside(ctx, m, input, change); err != nil {
			return Outcome{}, err
		}
	}
	out, err := writeAside(ctx, s.Graph, input, back, change, breaches)
	out.Untried = why.Failures > 0
	return out, err
}

func inputAside(ctx context.Context, m *merge.Merger, shared *history.Ancestry, tip *history.Commit, why Aside) (input merge.Input, err error) {
	if why.Failures < 2 {
		m = m.Fork()
		m.Guard()
		return m.InputFor(ctx, tip)
	}
	input.Theirs.Commit = tip
	if input.Bases, err = shared.Bases(tip); len(input.Bases) == 0 {
		return input, cmp.Or(err, errors.New("it has no commit in common with the shared branch"))
	}
	input.Base.Commit = input.Bases[0]
	input.Brought, err = shared.Missing(tip)
	return input, err
}

// breachesAside returns what the rules hold of a backlog, or all of it if that can't be named.
func (s *Splitter) breachesAside(ctx context.Context, m *merge.Merger, input merge.Input, change table.Delta) ([]rules.Breach, error) {
	shared := targetOf(func() (*merge.Merger, error) { return m, nil })
	breaches, err := s.Breaches(ctx, shared, input.Brought, func() (table.Delta, error) { return change, nil })
	if len(breaches) == 0 || slices.ContainsFunc(breaches, func(b rules.Breach) bool { return b.Untraced }) {
		breaches = append(breaches, holdingAll(change, "bears on what only a curator may settle")...)
	}
	return breaches, err
}

func holdingAll(change table.Delta, reason string) []rules.Breach {
	all := rules.Changes(change)
	for i := range all {
		all[i].Rule = rules.Regions
		all[i].Reason = reason
	}
	return all
}

// realBase returns a merge's base as tables that a commit can have, and reports whether any of it was unknown.
func realBase(ctx context.Context, g *history.Graph, input merge.Input, ours *table.Editor) (_ table.Snapshot, disputed bool, err error) {
	base, err := input.BaseTables(ctx, g)
	if input.Base.Data == nil || err != nil {
		return base, false, err
	}
	tip, err := input.Theirs.Snapshot(ctx, g)
	if err != nil {
		return base, false, err
	}
	change, err := table.Diff(ctx, tip, base) // whatever is unknown differs from the tip
	if err != nil {
		return base, false, err
	}
	disputed = len(input.Base.Unknown) > 0
	tables := base.Edit()
	for _, t := range change.Tables {
		if t.To == nil {
			continue
		}
		for c, err := range t.Rows {
			if err == nil && c.New != nil && errors.Is(requireReal(t.To, c.Key, c.New), errInseparable) {
				disputed = true
				err = fillIn(tables, t.To, c, ours)
			}
			if err != nil {
				return base, false, err
			}
		}
	}
	base, err = tables.Snapshot(ctx)
	return base, disputed, err
}

// fillIn gives a row of a base, in place of its unknown cells, those that ours has. If ours lacks that row, it goes.
func fillIn(base *table.Editor, l *table.Layout, c tree.Change, ours *table.Editor) error {
	rows, errRows := base.Table(l.Name)
	values, errValues := rowops.Decode(l, c.Key, c.New)
	shared, err := sameRowIn(ours, l, c.Key, c.New)
	if err := errors.Join(errRows, errValues, err); err != nil {
		return err
	}
	key := slices.Clone(c.Key)
	if shared == nil {
		return rows.Carry(key, nil)
	}
	for i, v := range values {
		if fitted, err := l.Columns[i].Type.Coerce(v); err != nil || !fitted.Equal(v) || rowops.IsUnknown(v) {
			values[i] = shared[i]
		}
	}
	cells, err := rowops.Rewrite(rows, key, values)
	if err != nil {
		return err
	}
	return rows.Carry(key, cells)
}

// sameRowIn returns the values that some tables have for a row, in its own layout. They are nil unless it is under the same key.
func sameRowIn(tables *table.Editor, l *table.Layout, key, cells []byte) ([]value.Value, error) {
	there := history.RefTo(l).In(tables.Catalog())
	if there == nil || there.KeySpace() != l.KeySpace() {
		return nil, nil
	}
	rows, err := tables.Table(there.Name)
	if err != nil {
		return nil, err
	}
	found, err := rows.Get(key)
	if !table.SameID(found, cells) || err != nil {
		return nil, err
	}
	row, err := rowops.ConvertRow(table.NewLenientConverter(there, l), rowops.Row{Key: key, Data: found})
	if err != nil {
		return nil, err
	}
	return rowops.Decode(l, row.Key, row.Data)
}

// writeAside writes the two commits. change leads from back to the backlog's tip.
func writeAside(ctx context.Context, g *history.Graph, input merge.Input, back table.Snapshot, change table.Delta, breaches []rules.Breach) (out Outcome, err error) {
	tip := input.Theirs.Commit
	holding, err := holdingAside(ctx, g, input, change, breaches)
	if err != nil {
		return out, err
	}
	out = Outcome{Rows: holding.Rows, ByRule: len(breaches) > 0}
	out.Lands, err = g.Write(ctx, history.Draft{
		Parents: []*history.Commit{tip}, Data: back, Author: tip.Author, Time: tip.Time, Derived: true,
		Message: "Hold back " + changesIn(holding.Rows) + " for review", Fields: history.Fields{holding.Field()}.With(history.Field{Tag: history.TagHeldAtHome}),
	})
	if err == nil {
		out.Waits, err = WriteAgain(ctx, g, out.Lands)
	}
	out.Made = []*history.Commit{out.Lands, out.Waits}
	return out, err
}

// changesIn says how many wait, in a split's messages.
func changesIn(rows int) string {
	if rows == 1 {
		return "1 change"
	}
	return fmt.Sprint(rows, " changes")
}

func holdingAside(ctx context.Context, g *history.Graph, input merge.Input, change table.Delta, breaches []rules.Breach) (h history.Holding, err error) {
	tip := input.Theirs.Commit
	h = history.Holding{Tip: tip.Hash, Definitions: len(change.ChangedViews())}
	for _, c := range input.Bases {
		h.Bases = append(h.Bases, c.Hash)
	}
	for _, t := range change.Tables {
		if !table.SameSchema(t.From, t.To) {
			h.Definitions++
		}
	}
	reasons := map[string]string{}
	for _, b := range breaches {
		reasons[b.Name] += "; " + ruleReason(b)
		if !slices.Contains(h.Rules, b.Reason) {
			h.Rules = append(h.Rules, b.Reason)
		}
	}
	places := map[string]string{}
	for _, b := range rules.Changes(change) {
		reason := cmp.Or(strings.TrimPrefix(reasons[b.Name], "; "), "its sync waits whole")
		places[string(record.RowPlace(b.Name, nil))] = reason
		if b.From != nil {
			places[string(record.RowPlace(b.From.Name, nil))] = reason
		}
	}
	saved, errReasons := treeOf(ctx, g.Env, places)
	work, errWork := g.WorkIn(input.Brought)
	h.Reasons = saved.Root()
	h.Coauthored = slices.ContainsFunc(work, func(c *history.Commit) bool { return c.Author != tip.Author })
	h.Rows, err = countChanges(ctx, change)
	return h, errors.Join(errReasons, errWork, err)
}
