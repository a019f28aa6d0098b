package ddl

import (
	"context"
	"fmt"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/guard"
)

// A constraint's fingerprint is all that decides which rows meet it, without any name. So one whose fingerprint the
// old schema has too need not be checked, and a rename checks nothing.

func columnsFingerprint(l *table.Layout, columns []int) (fingerprint string) {
	for _, i := range columns {
		fingerprint += fmt.Sprint(l.Columns[i].ID, " ", l.Columns[i].Type, " ", l.Columns[i].Collate, ";")
	}
	return fingerprint
}

func checkFingerprint(l *table.Layout, c *table.Check) string {
	return sqltext.RenameIdentifiers(c.Expr, func(name string) string {
		if i := l.Position(name); i >= 0 {
			return columnsFingerprint(l, []int{i})
		}
		return name
	})
}

// linkFingerprint has the tables too, since a copy's columns have the identities of its source's.
func linkFingerprint(link *table.Link) string {
	fingerprint := fmt.Sprint(link.Child.ID, " ", columnsFingerprint(link.Child, link.ChildColumns), " -> ")
	if link.Target == nil {
		return fingerprint
	}
	return fmt.Sprint(fingerprint, link.Target.ID, " ", columnsFingerprint(link.Target, link.TargetColumns))
}

func violationFingerprint(v *table.Violation) string {
	if v.Check != nil {
		return checkFingerprint(v.Table, v.Check)
	}
	return string(v.Kind) + columnsFingerprint(v.Table, v.Columns)
}

// constraints returns a table's constraints other than foreign keys, each as a violation by no row.
func constraints(l *table.Layout) (all []*table.Violation) {
	for i, c := range l.Columns {
		if c.NotNull {
			all = append(all, &table.Violation{Kind: table.NotNullViolation, Table: l, Columns: []int{i}})
		}
	}
	for i := range l.Checks {
		all = append(all, &table.Violation{Kind: table.CheckViolation, Table: l, Check: &l.Checks[i]})
	}
	for _, p := range l.Paths[1:] {
		if p.Unique {
			all = append(all, &table.Violation{Kind: table.UniqueViolation, Table: l, Columns: p.Columns})
		}
	}
	return all
}

// changedLinks returns the foreign keys that are new, or whose ends have changed.
func changedLinks(before, after *table.Catalog) (links []*table.Link) {
	known := map[string]bool{}
	for _, link := range before.Links() {
		known[linkFingerprint(link)] = true
	}
	for _, link := range after.Links() {
		if !known[linkFingerprint(link)] {
			links = append(links, link)
		}
	}
	return links
}

// guardNewChecks refuses a new CHECK that would be an error in a query, such as one that compares a BOOLEAN with
// 'true'. One that a table has already stays, since format 1 allowed it and merges depend on its answers.
func guardNewChecks(before, after *table.Catalog) error {
	for n, source := range table.MatchTables(before, after) {
		l := after.Tables[n]
		known := map[string]bool{}
		if source >= 0 {
			was := before.Tables[source]
			if was == l {
				continue
			}
			for _, c := range was.Checks {
				known[checkFingerprint(was, &c)] = true
			}
		}
		for _, c := range l.Checks {
			if known[checkFingerprint(l, &c)] {
				continue
			}
			if err := guard.Check(l, c.Expr); err != nil {
				return fmt.Errorf("table %s: CHECK (%s): %w", l.Name, c.Expr, err)
			}
		}
	}
	return nil
}

// validate builds the indexes of the tables that have changed, and checks their rows against new constraints unless
// the caller says that they will be checked.
func validate(ctx context.Context, before *table.Catalog, after table.Snapshot, checked bool) error {
	for n, source := range table.MatchTables(before, after.Catalog) {
		t := after.At(n)
		if source < 0 || before.Tables[source] == t.Layout || t.Rows.Root().IsZero() || checked {
			continue
		}
		for _, p := range t.Paths[1:] {
			if _, err := after.Env.Indexes.Entries(ctx, p, t.Rows); err != nil {
				return err
			}
		}
		fresh := map[string]bool{}
		for _, c := range constraints(t.Layout) {
			fresh[violationFingerprint(c)] = true
		}
		for _, c := range constraints(before.Tables[source]) {
			delete(fresh, violationFingerprint(c))
		}
		if err := audit(ctx, after, t, fresh); err != nil {
			return err
		}
	}
	return nil
}

// audit checks every row against the constraints with these fingerprints.
func audit(ctx context.Context, data table.Snapshot, t table.Table, fingerprints map[string]bool) error {
	for _, p := range t.Paths[1:] {
		if fingerprint := string(table.UniqueViolation) + columnsFingerprint(t.Layout, p.Columns); p.Unique && fingerprints[fingerprint] {
			if err := data.AuditUnique(ctx, t, p); err != nil {
				return err
			}
			delete(fingerprints, fingerprint)
		}
	}
	if len(fingerprints) == 0 {
		return nil
	}
	return data.AuditRows(ctx, t, func(v *table.Violation) error {
		if fingerprints[violationFingerprint(v)] {
			return v
		}
		return nil
	})
}
