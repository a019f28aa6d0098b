package tabletrail

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/laptop/roster"
	"tabletrail/internal/regions"
	"tabletrail/internal/repo"
)

// A Rule is one of a survey's rules. They are part of the working set, and are committed, synced and merged like data.
type Rule struct {
	Name string `json:"name"`
	// Value is the default unless Set is true.
	Value string `json:"value"`
	Set   bool   `json:"set"`
}

// RuleNames returns those of all rules: "hold", "curators", "locked", "frozen", "most-rows", "names" and "viewers".
func RuleNames() []string { return rules.All() }

// RegionCuratorsPrefix and a region's name are the name of the rule that lists that region's own curators.
const RegionCuratorsPrefix = rules.CuratorsPrefix

// Rules returns every rule, in the order of RuleNames, and then each "check/NAME" and "curators/REGION" that is set.
func (s *Snapshot) Rules() ([]Rule, error) {
	set, err := rules.Stored(s.data)
	if err != nil {
		return nil, err
	}
	names := rules.All()
	for _, name := range slices.Sorted(maps.Keys(set)) {
		if strings.HasPrefix(name, RegionCuratorsPrefix) || rules.IsCheck(name) {
			names = append(names, name)
		}
	}
	return seq.Map(names, func(name string) Rule {
		if text, ok := set[name]; ok {
			return Rule{Name: name, Value: text, Set: true}
		}
		return Rule{Name: name, Value: rules.Defaults().Text(name)}
	}), nil
}

// SetRules sets rules in the working set, by their names, all or nothing. An empty value puts one back to its default.
// It commits nothing.
//
// To have names proved also admits this laptop, and everybody but a curator who has synced from just one. The error
// wraps ErrLockedOut if no curator would be left with a laptop that is admitted.
func (db *DB) SetRules(ctx context.Context, values map[string]string) error {
	if err := regions.CheckCurators(db.laptop, values); err != nil {
		return err
	}
	return roster.SetRules(ctx, db.laptop, values)
}

// SetRule is SetRules for one rule.
func (db *DB) SetRule(ctx context.Context, name, value string) error {
	return db.SetRules(ctx, map[string]string{name: value})
}

// Locks say what in one table only curators may change. Others can edit it, and that work then waits for a curator.
// Nothing is locked until a curator is named.
type Locks struct {
	// Whole says that all of the table is locked.
	Whole bool `json:"whole"`
	// Columns are the locked ones.
	Columns []string `json:"columns"`
	// MayFreeze says that the rule "frozen" names the table, or one above it.
	MayFreeze bool `json:"may_freeze"`
}

// Locks returns those of the working set's rules, by the name of each table that has any.
func (s *State) Locks(ctx context.Context) (map[string]Locks, error) {
	data := s.work.Data
	inForce, err := gate.Followed(ctx, s.work, data)
	if err != nil {
		return nil, err
	}
	all := map[string]Locks{}
	fence := inForce.Fence(data.Env, data.Catalog)
	for _, l := range data.Catalog.Tables {
		locks := Locks{Whole: inForce.Locks(l), Columns: fence.LockedColumns(l), MayFreeze: fence.MayFreeze(l)}
		if locks.Whole || len(locks.Columns) > 0 || locks.MayFreeze {
			all[l.Name] = locks
		}
	}
	return all, nil
}

// Frozen reports, for each of some rows of a table, whether it or any row above it meets a condition of the rule
// "frozen". It goes by the table's own snapshot. A sync goes by the shared branch.
func (s *State) Frozen(ctx context.Context, t *Table, rows ...*Row) ([]bool, error) {
	data := t.snapshot.data
	inForce, err := gate.Followed(ctx, s.work, data)
	frozen := make([]bool, len(rows))
	if !inForce.HasFence() || err != nil {
		return frozen, err
	}
	frost := inForce.Fence(data.Env, data.Catalog).In(data)
	for i := 0; i < len(rows) && err == nil; i++ {
		frozen[i], err = frost.Covers(ctx, t.stored.Layout, storedValues(rows[i].Values))
	}
	return frozen, err
}

// TrustsAuthor reports whether the working set's rules name this copy's author as a curator, or name none.
func (s *State) TrustsAuthor() (bool, error) {
	author, err := s.Author()
	if err != nil {
		return false, err
	}
	inForce, err := rules.Of(s.work.Data)
	return inForce.Trusts(author), err
}

// OnlyViews reports whether this copy's author is a viewer, as far as it has heard from the survey's home.
func (s *State) OnlyViews(ctx context.Context) (bool, error) {
	author, err := s.Author()
	if err == nil {
		err = s.work.RequireNoViewer(ctx, author)
	}
	if errors.Is(err, ErrViewer) {
		return true, nil
	}
	return false, err
}

// MayReview reports whether this copy's author is a curator, or nobody is, as far as it has heard from the survey's home.
func (s *State) MayReview(ctx context.Context) (bool, error) {
	shared, err := s.work.RemoteHead(repo.Survey, s.work.Branch)
	if err == nil {
		err = gate.RequireCurator(ctx, s.db.laptop, s.work, cmp.Or(shared, s.work.Head))
	}
	if errors.Is(err, ErrNotCurator) {
		return false, nil
	}
	return err == nil, err
}
