package regions

import (
	"context"
	"errors"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/laptop"
	"tabletrail/internal/members"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// What a region saves before it has heard of a change to the members, or to who reads a column, can't be taken out of its
// history. So the command that lands such a change also exchanges with the regions concerned.
// since is the home's main before that change. It is nil if the survey has no regions, and nothing is then done.

// TellOfMembers is for what the members have gained. It concerns the regions of those
// people, and all if a national member has been revoked or needs their keys, or a group's keys have changed.
func TellOfMembers(ctx context.Context, l *laptop.Laptop, since *history.Commit, o repo.Options) error {
	if since == nil {
		return nil
	}
	w, _ := lastKnown(ctx, l) // an exchange says what is wrong with a declaration
	if w == nil {
		return nil
	}
	names, errNames := concerned(ctx, l.Repo.Graph, since, w)
	all, err := hidesMore(ctx, l.Repo.Graph, since, w.head)
	if err := errors.Join(errNames, err); err != nil {
		return err
	}
	if all {
		names = w.made
	}
	return tell(ctx, l, names, o)
}

// TellOfPrivacy is for work that the home has just saved. It concerns all regions if that makes a column private, or changes a group's keys.
func TellOfPrivacy(ctx context.Context, l *laptop.Laptop, since *history.Commit, saved chunk.Hash, o repo.Options) error {
	if since == nil {
		return nil
	}
	tip, err := l.Repo.Graph.Load(saved)
	if err != nil {
		return err
	}
	if hides, err := hidesMore(ctx, l.Repo.Graph, since, tip); !hides {
		return err
	}
	w, _ := lastKnown(ctx, l)
	if err := noteUntold(l, w != nil); w == nil || err != nil {
		return err
	}
	if landed, err := l.Repo.Graph.IsAncestor(tip, w.head); !landed {
		return errors.Join(err, errors.New("the home has yet to merge it"))
	}
	return tellAll(ctx, l, w, o)
}

// untoldNote marks a full copy that has such a change, until it has told all regions. A command that is cut short, or can't
// reach one, thus leaves that to the next.
const untoldNote = "regions-untold"

func isUntold(l *laptop.Laptop) bool {
	notes, err := l.Repo.Metadata()
	return err == nil && len(notes.Recorded(untoldNote)) > 0
}

func noteUntold(l *laptop.Laptop, untold bool) error {
	if isUntold(l) == untold {
		return nil
	}
	return l.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		if untold {
			return n.Remember(untoldNote, true)
		}
		n.Forget(untoldNote)
		return nil
	})
}

// NotePrivacy comes before work is sent.
func NotePrivacy(ctx context.Context, l *laptop.Laptop, since *history.Commit) error {
	if since == nil {
		return nil
	}
	if unsent, err := hasUnsentPrivacy(ctx, l, since); !unsent {
		return err
	}
	return noteUntold(l, true)
}

// hasUnsentPrivacy is hidesMore for the laptop's own work, whether or not that is committed.
func hasUnsentPrivacy(ctx context.Context, l *laptop.Laptop, sent *history.Commit) (bool, error) {
	w, errView := l.Repo.View()
	was, err := l.Repo.Graph.Catalog(sent)
	if err := errors.Join(errView, err); err != nil || w.Branch != repo.MainBranch {
		return false, err
	}
	if len(table.MadePrivate(was, w.Data.Catalog)) > 0 {
		return true, nil
	}
	return hidesMore(ctx, l.Repo.Graph, sent, w.Head)
}

// TellOfNoted exchanges with all regions if the note is there, and the home has that work.
func TellOfNoted(ctx context.Context, l *laptop.Laptop, o repo.Options) error {
	if !isUntold(l) {
		return nil
	}
	w, _ := lastKnown(ctx, l)
	if w == nil {
		return nil
	}
	if unsent, err := hasUnsentPrivacy(ctx, l, w.head); unsent || err != nil {
		return err
	}
	return tellAll(ctx, l, w, o)
}

func tellAll(ctx context.Context, l *laptop.Laptop, w *whole, o repo.Options) error {
	err := tell(ctx, l, w.made, o)
	if err != nil && !errors.Is(err, rules.ErrNotCurator) { // a member leaves it to the curator who accepts her work
		return err
	}
	return noteUntold(l, false)
}

func tell(ctx context.Context, l *laptop.Laptop, names []string, o repo.Options) error {
	if len(names) == 0 {
		return nil
	}
	x := New(l, o)
	x.Only = names
	report, err := x.Run(ctx)
	return errors.Join(err, report.Err(), x.Close(ctx))
}

// The positions of the two tables in a rules.Charter.
const (
	charterRules = iota
	charterKeys
)

// charterChange returns one of those tables, as two commits have it.
func charterChange(ctx context.Context, g *history.Graph, position int, from, to *history.Commit) (before, after tree.Tree, err error) {
	charter, err := rules.NewCharter(g)
	if err != nil {
		return before, after, err
	}
	before, errBefore := charter[position].At(ctx, from)
	after, err = charter[position].At(ctx, to)
	return before, after, errors.Join(errBefore, err)
}

// hidesMore reports whether one commit has a private column or a row of a group that another lacks.
func hidesMore(ctx context.Context, g *history.Graph, from, to *history.Commit) (bool, error) {
	was, errWas := g.Catalog(from)
	is, err := g.Catalog(to)
	if err := errors.Join(errWas, err); err != nil || is.Table(table.RulesTable) == nil {
		return false, err
	}
	if len(table.MadePrivate(was, is)) > 0 {
		return true, nil
	}
	before, after, err := charterChange(ctx, g, charterRules, from, to)
	if err != nil {
		return false, err
	}
	row := is.Table(table.RulesTable).NewRow()
	for c, err := range tree.Diff(before, after) {
		if err := errors.Join(err, row.Reset(c.Key, nil)); err != nil {
			return false, err
		}
		if c.New != nil && strings.HasPrefix(string(row.Column(0).Bytes()), rules.ReadersPrefix) {
			return true, nil
		}
	}
	return false, nil
}

func concerned(ctx context.Context, g *history.Graph, since *history.Commit, w *whole) (regions []string, err error) {
	before, after, err := charterChange(ctx, g, charterKeys, since, w.head)
	if err != nil {
		return nil, err
	}
	for c, err := range tree.Diff(before, after) {
		if c.New == nil && err == nil {
			continue
		}
		row, errRow := members.DecodeRow(c.Key, c.New)
		person, errPerson := members.RosterIn(after).Person(row.Address)
		if err := errors.Join(err, errRow, errPerson); err != nil {
			return nil, err
		}
		if (row.Revoked || w.home.Encrypted) && person.BelongsTo("") {
			return w.made, nil
		}
		regions = append(regions, person.Regions()...)
		if row.Region != "" { // a national member may be invited to one too
			regions = append(regions, row.Region)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(regions))), nil
}
