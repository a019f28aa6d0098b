package query

import (
	"context"
	"time"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/members/census"
)

// membersTable provides trail_members: everybody who was invited or has sent work, as last heard from the survey's home.
func membersTable(name string, _ *table.Catalog) *Virtual {
	if name != "trail_members" {
		return nil
	}
	columns := append(untyped("name email role state"),
		VirtualColumn{Name: "last_sync", Type: value.Type{Kind: value.KindTimestamp}},
		VirtualColumn{Name: "version", Type: value.Type{Kind: value.KindText}},
		VirtualColumn{Name: "held_rows", Type: value.Type{Kind: value.KindInteger}},
	)
	return listing(columns, memberRows)
}

func memberRows(ctx context.Context, s *State, _ []value.Value, emit emitter) error {
	all, err := census.Take(ctx, s.Work)
	if err != nil {
		return err
	}
	for _, m := range all {
		var lastSync, version value.Value
		if !m.LastSync.IsZero() {
			lastSync = value.Text(m.LastSync.Format(time.DateTime))
		}
		if m.Version != "" {
			version = value.Text(m.Version)
		}
		err := emit(value.Text(m.Name), value.Text(m.Address), value.Text(m.Role()), value.Text(string(m.State)), lastSync, version, value.Int(int64(m.HeldRows)))
		if err != nil {
			return err
		}
	}
	return nil
}
