package conflict

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/lineage"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// writerIn returns who last wrote cell i of a row as a commit has it. It is empty for a row that had got another key,
// since that looks like writing all its cells.
func (o *Open) writerIn(ctx context.Context, c *history.Commit, l *table.Layout, row rowops.Row, i int) (string, error) {
	then, errThen := o.rowInCommit(ctx, c.Hash, l, row)
	values, err := rowops.Decode(l, then.Key, then.Data)
	if err := errors.Join(errThen, err); err != nil || values == nil || then.ID().MovedFrom(then.Key) {
		return "", err
	}
	part := lineage.Part{Key: then.Key, Cells: map[int]value.Value{i: values[i]}}
	writers, err := lineage.LastWriters(ctx, o.graph, c, l, []lineage.Part{part})
	if err != nil || writers[0] == nil {
		return "", err
	}
	return writers[0].Author, nil
}
