package query

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/standing"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// historyTables provides trail_log, trail_branches, trail_tags, trail_diff and trail_history_TABLE.
func historyTables(name string, catalog *table.Catalog) *Virtual {
	switch name {
	case "trail_log":
		return logTable()
	case "trail_branches":
		return listing(slices.Concat(untyped("name remote is_current"), commitColumns("")), branchRows)
	case "trail_tags":
		return listing(slices.Concat(untyped("name"), commitColumns("")), tagRows)
	case "trail_diff":
		return listing(append(untyped(diffColumns), functionArguments("from_revision to_revision only_table")...), diffRows)
	}
	if name, ok := strings.CutPrefix(name, "trail_history_"); ok && catalog.Table(name) != nil {
		return rowHistory(catalog.Table(name))
	}
	return nil
}

// An emitter takes one row of a listing. Its error says that no more are wanted, and is to be returned.
type emitter func(values ...value.Value) error

var errEnough = errors.New("no more rows are wanted")

// listing returns a read-only table whose rows come from a plain function.
func listing(columns []VirtualColumn, list func(ctx context.Context, s *State, given []value.Value, emit emitter) error) *Virtual {
	rows := func(ctx context.Context, s *State, given []value.Value) iter.Seq2[VirtualRow, error] {
		return func(yield func(VirtualRow, error) bool) {
			err := list(ctx, s, given, func(values ...value.Value) error {
				if !yield(VirtualRow{Values: values}, nil) {
					return errEnough
				}
				return ctx.Err()
			})
			if err != nil && !errors.Is(err, errEnough) {
				yield(VirtualRow{}, err)
			}
		}
	}
	return &Virtual{Columns: columns, Rows: rows}
}

func functionArguments(names string) []VirtualColumn {
	columns := untyped(names)
	for i := range columns {
		columns[i].Argument = true
	}
	return columns
}

// textArgument returns a function's argument as text, or the fallback if it was left out.
func textArgument(v value.Value, fallback string) string {
	if v.IsNull() {
		return fallback
	}
	return string(v.AppendText(nil))
}

// commitColumns are the columns that commitValues fills.
func commitColumns(prefix string) []VirtualColumn {
	date := VirtualColumn{Name: prefix + "date", Type: value.Type{Kind: value.KindTimestamp}}
	return []VirtualColumn{{Name: "commit_hash"}, {Name: prefix + "author"}, date, {Name: prefix + "message"}}
}

func commitValues(row []value.Value, c *history.Commit) []value.Value {
	return append(row, value.Text(c.Hash.String()), value.Text(c.Author), value.Text(c.Time.UTC().Format("2006-01-02 15:04:05")), value.Text(c.Message))
}

// standingValue is NULL for work that landed as it was.
func standingValue(s standing.Standing) value.Value {
	if s == "" {
		return value.Value{}
	}
	return value.Text(string(s))
}

// refRows emits a row for each name: what lead returns, and then the commit.
func refRows(s *State, refs history.Refs, emit emitter, lead func(name string) []value.Value) error {
	for _, name := range refs.Names() {
		c, err := s.Work.Repo.Graph.Load(refs[name])
		if err == nil {
			err = emit(commitValues(lead(name), c)...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func branchRows(_ context.Context, s *State, _ []value.Value, emit emitter) error {
	err := refRows(s, s.Work.Branches, emit, func(name string) []value.Value {
		current, _ := ValueOf(name == s.Work.Branch) // every bool has a value
		return []value.Value{value.Text(name), {}, current}
	})
	for _, remote := range slices.Sorted(maps.Keys(s.Work.Metadata.Remotes)) {
		var branches history.Refs
		if err == nil {
			branches, err = s.Work.Metadata.RemoteBranches(remote)
		}
		if err == nil {
			err = refRows(s, branches, emit, func(name string) []value.Value {
				return []value.Value{value.Text(remote + "/" + name), value.Text(remote), value.Int(0)}
			})
		}
	}
	return err
}

func tagRows(_ context.Context, s *State, _ []value.Value, emit emitter) error {
	tags, err := s.Work.AllTags()
	if err != nil {
		return err
	}
	return refRows(s, tags, emit, func(name string) []value.Value { return []value.Value{value.Text(name)} })
}
