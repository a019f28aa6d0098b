package readers

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/sealed"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// RequireKeysSent refuses to send a side branch or a tag to a remote if it has a cell whose key is only on this laptop's main.
// Readers and spares get their keys from main, so the cell would be lost with this laptop. A key also counts as sent if
// it is on one of the carriers whose work goes first.
func RequireKeysSent(ctx context.Context, w *repo.Work, tip *history.Commit, remoteName string, carriers ...string) error {
	unsent, err := unsentKeys(ctx, w, append([]string{repo.Survey, remoteName}, carriers...))
	if len(unsent) == 0 || err != nil {
		return err
	}
	branches, err := w.Metadata.RemoteBranches(remoteName)
	if err != nil {
		return err
	}
	g := w.Repo.Graph
	saved := g.Ancestry()
	for _, head := range branches {
		c, err := g.Load(head)
		if err != nil {
			return err
		}
		saved.Add(c)
	}
	commits, err := saved.Missing(tip)
	for _, c := range slices.Backward(commits) {
		name, err := tableSealedTo(ctx, g, c, unsent)
		if err != nil {
			return err
		}
		if name != "" {
			return fmt.Errorf("private cells of %s are sealed to a key that is only on this laptop's %s, so nobody else could read them: switch to %[2]s and sync with %s first",
				name, repo.MainBranch, remoteName)
		}
	}
	return err
}

// unsentKeys returns the IDs of the generations on this laptop's main that were saved for main on none of some remotes.
func unsentKeys(ctx context.Context, w *repo.Work, remotes []string) ([]string, error) {
	unsent, err := generationsAt(ctx, w, w.Branches[repo.MainBranch])
	if len(unsent) == 0 {
		return nil, err
	}
	for _, name := range remotes {
		tips, err := savedForMain(w, name)
		if err != nil {
			return nil, err
		}
		for _, tip := range tips {
			sent, err := generationsAt(ctx, w, tip)
			unsent = slices.DeleteFunc(unsent, func(id string) bool { return slices.Contains(sent, id) })
			if len(unsent) == 0 || err != nil {
				return nil, err
			}
		}
	}
	return unsent, nil
}

// savedForMain returns a remote's main, and the work for it that is known to wait there, in the queue or for review.
func savedForMain(w *repo.Work, remoteName string) ([]chunk.Hash, error) {
	branches, err := w.Metadata.RemoteBranches(remoteName)
	tips := []chunk.Hash{branches[repo.MainBranch]}
	for _, review := range remote.Reviews(branches, repo.MainBranch) {
		tips = append(tips, branches[review])
	}
	for _, sent := range w.Metadata.Remotes[remoteName].Sent {
		if sent.Saved && sent.Branch == repo.MainBranch && w.Repo.Store.Has(sent.Tip) {
			tips = append(tips, sent.Tip)
		}
	}
	return tips, err
}

func generationsAt(ctx context.Context, w *repo.Work, commit chunk.Hash) (ids []string, err error) {
	then, err := versionAt(ctx, w, commit, nil)
	if err != nil {
		return nil, err
	}
	for _, g := range then.groups.List() {
		ids = append(ids, seq.Map(g.Generations, sealed.Generation.ID)...)
	}
	return ids, nil
}

// tableSealedTo names a table in which a commit wrote a cell that is sealed to one of some generations, if there is one.
func tableSealedTo(ctx context.Context, g *history.Graph, c *history.Commit, ids []string) (string, error) {
	if len(c.Parents) == 0 {
		return "", nil
	}
	parent, err := g.Load(c.FirstParent())
	if err != nil {
		return "", err
	}
	delta, err := g.Delta(ctx, parent, c)
	for _, t := range delta.Tables {
		if len(t.Layout().ColumnsOf(value.KindPrivate)) == 0 {
			continue
		}
		for row, err := range t.Rows {
			isInRow := func(id string) bool { return bytes.Contains(row.New, []byte(id)) }
			if err != nil || slices.ContainsFunc(ids, isInRow) {
				return t.Layout().Name, err
			}
		}
	}
	return "", err
}
