package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules/checks"
	"tabletrail/internal/data/rules/fence"
	"tabletrail/internal/data/table"
)

// Each check is a rule of its own. Like a frozen row, it is judged by what a merge does to the shared tables.

// CheckPrefix and a check's name are the name of its rule.
const CheckPrefix = "check/"

// IsCheck reports whether a rule's name is that of a check.
func IsCheck(rule string) bool { return strings.HasPrefix(rule, CheckPrefix) }

func (r Rules) findCheck(rule string) (at int, found bool) {
	return slices.BinarySearchFunc(r.Checks, rule[len(CheckPrefix):], func(c checks.Check, name string) int { return strings.Compare(c.Name, name) })
}

func (r Rules) checkText(rule string) string {
	if at, found := r.findCheck(rule); found {
		return r.Checks[at].Text()
	}
	return ""
}

func (r *Rules) parseCheck(rule, text string) error {
	c, err := checks.Parse(rule[len(CheckPrefix):], text)
	if err == nil {
		at, _ := r.findCheck(rule)
		r.Checks = slices.Insert(r.Checks, at, c)
	}
	return err
}

// vetCheck says why a check can't be set on some tables. A region has only a row's ancestors and the shared tables for sure.
func vetCheck(data table.Snapshot, c checks.Check) error {
	test, err := c.Compile(data.Env, data.Catalog)
	if err == nil {
		err = test.Vet(data.Env)
	}
	if err != nil {
		return fmt.Errorf("the check %s: %w", c.Name, err)
	}
	set, err := Stored(data)
	for _, name := range test.Strangers() {
		if (Rules{Rows: set}).divides(data.Catalog, data.Catalog.Table(name)) {
			return fmt.Errorf("the check %s: a region has only part of %s, so a check may read that only by a foreign key", c.Name, name)
		}
	}
	return err
}

// VetChecks refuses a snapshot with a check that Set would refuse, unless head had just that fault.
func VetChecks(head, data table.Snapshot) error {
	was, errWas := Of(head)
	now, err := Of(data)
	if err := cmp.Or(errWas, err); err != nil || head.Catalog == data.Catalog && maps.Equal(was.Rows, now.Rows) {
		return err
	}
	for _, c := range now.Checks {
		err := vetCheck(data, c)
		at, existed := was.findCheck(CheckPrefix + c.Name)
		switch {
		case err == nil:
		case !existed || was.Checks[at] != c && was.Checks[at].Renamed(head.Catalog, data.Catalog) != c:
			return err
		case vetCheck(head, was.Checks[at]) == nil:
			return fmt.Errorf("this would break %w. Change or unset that check in the same commit", err)
		}
	}
	return nil
}

// putChecks has the checks of some tables follow the renames that led to those. was has the rules before that. A check that
// has been set since may have either's names.
func (change renaming) putChecks(ctx context.Context, data table.Snapshot, all []checks.Check, was map[string]string) (_ table.Snapshot, err error) {
	for _, c := range all {
		renamed := c.Renamed(change.from, change.to)
		if renamed != c && err == nil && (was[CheckPrefix+c.Name] == c.Text() || !c.Fits(change.env, change.to)) {
			data, err = PutRow(ctx, data, CheckPrefix+c.Name, renamed.Text())
		}
	}
	return data, err
}

// followChecks returns a branch's checks. One that a merge has left behind gets the present names of what it was set for.
func (locks *Locks) followChecks(ctx context.Context, g *history.Graph, r Rules, heads func() ([]*history.Commit, error)) ([]checks.Check, error) {
	followed := slices.Clone(r.Checks)
	for i, c := range followed {
		if r.catalog == nil || c.Fits(g.Env, r.catalog) {
			continue
		}
		if locks.checks == nil {
			locks.checks = map[string]*origin{}
		}
		o := cmp.Or(locks.checks[c.Name], &origin{})
		locks.checks[c.Name] = o
		if err := o.find(ctx, g, CheckPrefix+c.Name, c.Text(), heads); err != nil {
			return nil, err
		}
		if len(o.catalogs) > 0 {
			followed[i] = c.Renamed(o.catalogs[0], r.catalog)
		}
	}
	return followed, nil
}

// checksFitting returns those checks of an earlier version of the rules that can follow to a catalog, which may be nil.
func (r Rules) checksFitting(env *table.Env, catalog *table.Catalog) []checks.Check {
	if catalog == nil || len(r.frozenFor) == 0 {
		return r.Checks
	}
	renamed := seq.Map(r.Checks, func(c checks.Check) checks.Check { return c.Renamed(r.frozenFor[0], catalog) })
	return slices.DeleteFunc(renamed, func(c checks.Check) bool { return !c.Fits(env, catalog) })
}

// doubtsMoreThan reports whether these rules have a check's condition that others lack.
func (r Rules) doubtsMoreThan(other Rules) bool {
	return slices.ContainsFunc(r.Checks, func(c checks.Check) bool {
		return !slices.ContainsFunc(other.Checks, func(known checks.Check) bool { return known.Rows() == c.Rows() })
	})
}

// MayDoubt reports whether a merge of a backlog's change may write rows that have a check. Those follow their parents' keys.
func (r Rules) MayDoubt(change table.Delta) bool {
	return slices.ContainsFunc(r.Checks, func(c checks.Check) bool {
		return r.catalog == nil || slices.ContainsFunc(lineAbove(r.catalog, r.catalog.Table(c.Table)), func(l *table.Layout) bool {
			return l != nil && fence.MayChange(change, l)
		})
	})
}

// Doubts returns what the checks, which have the names of the tables before an effect, have against that. It goes by no author.
func (r Rules) Doubts(ctx context.Context, effect fence.Effect) ([]checks.Doubt, error) {
	renamed := seq.Map(r.Checks, func(c checks.Check) checks.Check { return c.Renamed(effect.Before.Catalog, effect.After.Catalog) })
	return checks.Doubts(ctx, renamed, effect.Before, effect.After)
}

// crossingOf returns a doubt as a crossing of a shared table, if it is about one. Under a new key, its rows can't be traced.
func crossingOf(d checks.Doubt, shared *table.Catalog) (_ fence.Crossing, ok bool) {
	if d.From != nil {
		return fence.CrossingBy(d.From, d.To, d.Rows), true
	}
	former := shared.Table(d.To.Name)
	return fence.Crossing{Table: former}, former != nil
}

func breachOf(d checks.Doubt, shared *table.Layout) Breach {
	reason := fmt.Sprintf("has %s of %s that the check %s doubts", rows(int64(len(d.Rows))), shared.Name, d.Name)
	if d.Misfit != nil {
		reason = fmt.Sprintf("has %s of %s, whose check %s must be set again: %v", rows(int64(len(d.Rows))), shared.Name, d.Name, d.Misfit)
	} else if d.Why != "" {
		reason += ": " + d.Why
	}
	reason = strings.ReplaceAll(reason, "; ", ", ") // which parts one reason from the next
	return Breach{Rule: CheckPrefix + d.Name, From: shared, To: shared, Name: shared.Name, Reason: reason, Tried: true}
}
