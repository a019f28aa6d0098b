package history

import (
	"context"
	"errors"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A commit of format 4 names only the action and the two tables of a cascade. Its foreign key may have come and gone
// within that commit. So the declared keys are trusted only if they account for all that the action can have done there.

// IsUntraced reports whether a link is that of a cascade whose columns nothing records.
func IsUntraced(link *table.Link) bool { return len(link.ChildColumns) == 0 }

// UntracedCascades returns the cascades in some commits for which no declared foreign key accounts. They have no columns.
func (g *Graph) UntracedCascades(ctx context.Context, commits []*Commit) (untraced []Cascade, err error) {
	work, err := g.WorkIn(commits)
	if err != nil {
		return nil, err
	}
	for _, commit := range work {
		for _, f := range commit.Fields.Tagged(TagCascaded) {
			action, parent, _ := strings.Cut(string(f.Bytes), ":")
			if strings.Contains(action, afterAction) || len(commit.Parents) == 0 {
				continue
			}
			c := Cascade{action: action, child: linkEnd{table: TableRef{ID: f.Table}}, parent: linkEnd{table: TableRef{ID: table.ID(parent)}}}
			traced, err := g.isTraced(ctx, commit, c)
			if err != nil {
				return nil, err
			}
			if !traced {
				untraced = append(untraced, c)
			}
		}
	}
	return untraced, nil
}

// isTraced reports whether the declared foreign keys account for each change that a cascade can have made in a commit.
func (g *Graph) isTraced(ctx context.Context, commit *Commit, c Cascade) (bool, error) {
	before, err := g.Load(commit.FirstParent())
	if err != nil {
		return false, err
	}
	delta, err := g.Delta(ctx, before, commit)
	if err != nil {
		return false, err
	}
	var causes []cause
	for _, declared := range ForeignKeysOf(append(CascadesOf(delta.From), CascadesOf(delta.To)...)) {
		link := declared.In(delta.To)
		if link == nil || link.Child.ID != c.child.table.ID {
			continue
		}
		gone, err := goneParents(link, rowsOf(delta, link.Target.ID), commit)
		if err != nil {
			return false, err
		}
		causes = append(causes, cause{link, gone})
	}
	for change, err := range rowsOf(delta, c.child.table.ID) {
		if err != nil {
			return false, err
		}
		if change.Old == nil || (change.New == nil) != (c.action == "CASCADE") {
			continue
		}
		if follows, err := followsFrom(change, causes, c.action); !follows {
			return false, err
		}
	}
	return true, nil
}

func rowsOf(delta table.Delta, id table.ID) tree.Changes {
	for _, t := range delta.Tables {
		if t.From != nil && t.From.ID == id {
			return t.Rows
		}
	}
	return func(func(tree.Change, error) bool) {}
}

// A cause is a declared foreign key, with the parents that a commit deleted.
type cause struct {
	link *table.Link
	gone map[string]bool
}

// goneParents returns the references to the parents that a commit deleted, and did not just give another key.
func goneParents(link *table.Link, changes tree.Changes, commit *Commit) (map[string]bool, error) {
	gone := map[string]bool{}
	if commit.MovesRows() {
		return gone, nil
	}
	row := link.Target.NewRow()
	for change, err := range changes {
		if err == nil && change.New != nil {
			continue
		}
		if err == nil {
			err = row.Reset(change.Key, change.Old)
		}
		if err != nil {
			return nil, err
		}
		gone[link.AsParent(row.Pick(link.TargetColumns))] = true
	}
	return gone, nil
}

// followsFrom reports whether some causes account for a child's deletion, or for each cell that an action can have written.
func followsFrom(change tree.Change, causes []cause, action string) (bool, error) {
	if len(causes) == 0 {
		return false, nil
	}
	l := causes[0].link.Child
	was, now := l.NewRow(), l.NewRow()
	if err := errors.Join(was.Reset(change.Key, change.Old), now.Reset(change.Key, change.New)); err != nil {
		return false, err
	}
	var emptied []int
	for _, c := range causes {
		if !c.gone[c.link.AsParent(was.Pick(c.link.ChildColumns))] {
			continue
		}
		if c.link.OnDelete == "CASCADE" {
			return true, nil
		}
		emptied = append(emptied, c.link.ChildColumns...)
	}
	for i := range l.Columns {
		isWritten := !was.Column(i).Equal(now.Column(i)) && (now.Column(i).IsNull() || action == "SET DEFAULT")
		if change.New == nil || isWritten && !slices.Contains(emptied, i) {
			return false, nil
		}
	}
	return true, nil
}
