package tabletrail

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
	"tabletrail/internal/members"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// A Rule is one of a survey's rules. They are part of the working set, and are committed, synced and merged like data.
type Rule struct {
	Name string `json:"name"`
	// Value is the default unless Set is true.
	Value string `json:"value"`
	Set   bool   `json:"set"`
}

// RuleNames returns those of all rules: "hold", "curators", "locked", "most-rows" and "names".
func RuleNames() []string { return rules.All() }

// Rules returns every rule, in the order of RuleNames.
func (s *Snapshot) Rules() ([]Rule, error) {
	set, err := rules.Stored(s.data)
	if err != nil {
		return nil, err
	}
	return convertAll(rules.All(), func(name string) Rule {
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
	return db.edit(ctx, func(w *repo.Work, who repo.Authorship) error {
		before := w.Data
		committed, err := db.repo.Graph.Catalog(w.Head)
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
			err = db.admitFirst(ctx, w, before, who.Author)
		}
		if err != nil {
			return err
		}
		return rules.CheckWayIn(before, w.Data)
	})
}

// admitFirst lists the first keys in a working set that has just come to have names proved.
func (db *DB) admitFirst(ctx context.Context, w *repo.Work, before table.Snapshot, author string) error {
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
	rows, err := db.firstKeys(ctx, w, author)
	if err == nil {
		w.Data, err = members.Put(ctx, w.Data, rows...)
	}
	return err
}

// SetRule is SetRules for one rule.
func (db *DB) SetRule(ctx context.Context, name, value string) error {
	return db.SetRules(ctx, map[string]string{name: value})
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

// MayReview reports whether this copy's author is a curator, or nobody is, as far as it has heard from the survey's home.
func (s *State) MayReview(ctx context.Context) (bool, error) {
	shared, err := s.work.RemoteHead(repo.Survey, s.work.Branch)
	if err == nil {
		err = s.db.requireCurator(ctx, s.work, cmp.Or(shared, s.work.Head))
	}
	if errors.Is(err, ErrNotCurator) {
		return false, nil
	}
	return err == nil, err
}

// requireCurator returns an error that wraps ErrNotCurator unless the rules of a shared commit let this copy's author review.
func (db *DB) requireCurator(ctx context.Context, w *repo.Work, shared *history.Commit) error {
	who, err := db.sign(w)
	if err != nil {
		return err
	}
	inForce, err := w.RulesAt(ctx, shared)
	if err != nil {
		return err
	}
	return db.requireCuratorUnder(inForce, "review", who.Author)
}

// requireCuratorToMerge is requireCurator if any of these commits is the head of a remote's review branch.
func (db *DB) requireCuratorToMerge(ctx context.Context, w *repo.Work, branches history.Refs, sources ...repo.Source) error {
	isMerged := func(name string) bool {
		return slices.ContainsFunc(sources, func(src repo.Source) bool {
			return src.Commit.Hash == branches[name] && !isSharedHead(branches, src)
		})
	}
	if branches[w.Branch].IsZero() || !slices.ContainsFunc(remote.Reviews(branches, w.Branch), isMerged) {
		return nil
	}
	shared, err := db.repo.Graph.Load(branches[w.Branch])
	if err != nil {
		return err
	}
	return db.requireCurator(ctx, w, shared)
}

// isSharedHead reports whether a source is named as a branch that holds no work for review, and is where a remote has that.
func isSharedHead(branches history.Refs, src repo.Source) bool {
	isShared := func(name string) bool { return branches[name] == src.Commit.Hash && !remote.IsReview(name) }
	_, withoutRemote, _ := strings.Cut(src.Name, "/")
	return isShared(src.Name) || isShared(withoutRemote)
}

// wouldBeHeld returns the reasons for which the survey's rules, as last heard of, would hold part of the current branch's
// next sync. Before the first sync, it judges the last commit by its parent's rules.
func wouldBeHeld(ctx context.Context, w *repo.Work) ([]string, error) {
	if w.Branch != repo.MainBranch {
		return nil, nil
	}
	shared, err := w.LastShared()
	if shared == nil && err == nil {
		shared, err = w.Repo.Graph.Load(w.Head.Parents[0])
	}
	if err != nil {
		return nil, err
	}
	breaches, err := w.Breaches(ctx, shared, w.Head)
	return reasonsOf(breaches), err
}
