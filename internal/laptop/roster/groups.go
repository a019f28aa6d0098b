package roster

import (
	"context"
	"errors"

	"tabletrail/internal/data/sealed"
	"tabletrail/internal/members"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/repo"
)

// RequireNoWarnings refuses to go by lists of members and readers that may be forged, since a key can't be taken back.
func RequireNoWarnings(w *repo.Work) error {
	findings, err := audit.Findings(w.Metadata)
	if len(findings) > 0 {
		return errors.New("no key of a private column is made or handed on while this laptop has warnings: settle those first")
	}
	return err
}

// renewedKeys returns a new generation for each group of readers in which some rows revoke a laptop or a spare.
// While there are warnings it makes none. Nobody can then write that group's cells until a curator's sync has made one.
func renewedKeys(ctx context.Context, w *repo.Work, rows []members.Row) (sealed.Changes, error) {
	if findings, err := audit.Findings(w.Metadata); len(findings) > 0 || len(revoking(rows)) == len(rows) || err != nil {
		return nil, err
	}
	data, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if err == nil {
		data, err = members.Put(ctx, data, rows...)
	}
	if err != nil {
		return nil, err
	}
	groups, errGroups := sealed.Read(data)
	own, errOwn := w.Repo.SigningKey()
	if err := errors.Join(errGroups, errOwn); err != nil {
		return nil, err
	}
	for _, g := range groups.List() {
		if err := g.Renew(own); err != nil {
			return nil, err
		}
	}
	return groups.Changes(), nil
}
