package committing

import (
	"context"
	"fmt"

	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/news"
	"tabletrail/internal/repo"
)

// ReopenMerge is for a merge that an earlier release has left open. It is merged again, and keeps its answers.
// The note, if there is one, says what its user must know.
func ReopenMerge(ctx context.Context, l *laptop.Laptop) (note string, err error) {
	err = l.Repo.Upgrade(ctx, func(w *repo.Work) error {
		who, err := l.Sign(w)
		if err != nil {
			return err
		}
		kept, err := w.ReopenMerge(ctx, who)
		if kept == "" || err != nil {
			return err
		}
		note = fmt.Sprintf("the open merge was made again after the upgrade, without your edits by hand or any answer that no longer fits. "+
			"Its tables as they were are on the branch %s, whose last commit shows those edits", kept)
		news.KeepReopened(w, who.Author, kept, note)
		return nil
	})
	return note, err
}
