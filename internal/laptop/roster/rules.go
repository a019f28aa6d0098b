package roster

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/members"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/repo"
)

// SetRules sets rules in the working set, by their names, all or nothing.
func SetRules(ctx context.Context, l *laptop.Laptop, values map[string]string) error {
	return l.Edit(ctx, func(w *repo.Work, who repo.Authorship) error {
		before := w.Data
		committed, err := l.Repo.Graph.Catalog(w.Head)
		for _, name := range slices.Sorted(maps.Keys(values)) {
			switch {
			case err != nil:
			case strings.TrimSpace(values[name]) == "":
				w.Data, err = rules.Unset(ctx, w.Data, name, committed)
			default:
				w.Data, err = rules.Set(ctx, w.Data, name, values[name])
			}
		}
		if err == nil {
			err = admitFirst(ctx, l, w, before, who.Author)
		}
		if err != nil {
			return err
		}
		return cmp.Or(rules.CheckWayIn(before, w.Data), rules.CheckViewers(before, w.Data, who.Author))
	})
}

// admitFirst lists the first keys in a working set that has just come to have names proved.
func admitFirst(ctx context.Context, l *laptop.Laptop, w *repo.Work, before table.Snapshot, author string) error {
	was, err := rules.Of(before)
	if was.NamesProved || err != nil {
		return err
	}
	if now, err := rules.Of(w.Data); !now.NamesProved || err != nil {
		return err
	}
	if committed, err := rules.At(ctx, w.Repo.Graph, w.Head, w.Head); committed.NamesProved || err != nil {
		return err
	}
	rows, err := FirstKeys(ctx, l, w, author)
	if err == nil {
		w.Data, err = members.Put(ctx, w.Data, rows...)
	}
	return err
}

// SettleWarnings is a curator's word that this copy's warnings are dealt with, which ends them on every laptop.
func SettleWarnings(ctx context.Context, l *laptop.Laptop, keep bool) error {
	return l.Edit(ctx, func(w *repo.Work, who repo.Authorship) error {
		if err := gate.RequireKeeper(ctx, l, "settle warnings", w, who); err != nil {
			return err
		}
		findings, err := audit.Findings(w.Metadata)
		if len(findings) == 0 {
			return errors.Join(err, errors.New("this laptop has no warnings to settle"))
		}
		if seen, err := w.Repo.Graph.Ancestry(w.Head).Find(findings[len(findings)-1].Commit); seen == nil {
			return errors.Join(err, errors.New("this laptop's main lacks what it warns of: sync first"))
		}
		if keep {
			findings = nil
		}
		putRight := func(data table.Snapshot) (table.Snapshot, error) {
			return audit.PutRight(ctx, w.Repo.Graph, data, findings)
		}
		return w.CommitApart(ctx, who, "Settle the warnings", putRight, audit.SettlesField(), history.Field{Tag: history.TagMembers})
	})
}
