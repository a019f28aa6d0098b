package tabletrail

import (
	"context"
	"fmt"

	"tabletrail/internal/repo"
)

// reopenMerge is for a merge that an earlier release has left open. It is merged again, and keeps its answers.
func (db *DB) reopenMerge(ctx context.Context) error {
	return db.repo.Upgrade(ctx, func(w *repo.Work) error {
		who, err := db.sign(w)
		if err != nil {
			return err
		}
		kept, err := w.ReopenMerge(ctx, who)
		if kept == "" || err != nil {
			return err
		}
		db.upgradeNote = fmt.Sprintf("the open merge was made again after the upgrade, without your edits by hand or any answer that no longer fits. "+
			"Its tables as they were are on the branch %s, whose last commit shows the difference", kept)
		news := News{ID: kept, Kind: NewsReopened, Author: who.Author, Commit: commitOf(w.Head), Notes: []string{db.upgradeNote}}
		w.ChangeMetadata(func(n *repo.Metadata) error {
			unread, _ := unreadIn(n) // a damaged list is begun anew
			return n.Remember(newsNote, append(unread, news))
		})
		return nil
	})
}

// UpgradeNote says what opening the database has changed that its user must know, or is empty. It is among the News too.
func (db *DB) UpgradeNote() string { return db.upgradeNote }
