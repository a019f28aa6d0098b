package repo

import (
	"cmp"
	"context"
	"fmt"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/rules"
)

// RequireNoViewer refuses a viewer's commit. It goes by the survey's main as last heard of, so a fetch tells her laptop
// that she is a member again.
func (w *Work) RequireNoViewer(ctx context.Context, author string) error {
	main, err := w.RemoteHead(Survey, MainBranch)
	if err != nil {
		return err
	}
	inForce, err := rules.Alone(ctx, w.Repo.Graph, cmp.Or(main, w.Head))
	if err != nil {
		return err
	}
	if err := inForce.RequireNoViewer(author); err != nil {
		return remedy.Restore.For(fmt.Errorf("%w, and so can't commit", err), ": drop any changes, and then sync")
	}
	return nil
}
