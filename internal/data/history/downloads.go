package history

import (
	"encoding/json"
	"fmt"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A Download is how one table of a source's download differed from the last.
type Download struct {
	*table.Layout
	// Before and After have the rows that the source changed, as they were and as they are.
	Before, After tree.Tree
}

// ReadDownload reads the rows of a field with TagDownload. Package files reads the rest.
func ReadDownload(env *table.Env, f Field) (Download, error) {
	var record struct {
		Schema table.Schema `json:"schema"`
	}
	if err := json.Unmarshal(f.Bytes, &record); err != nil {
		return Download{}, errBadDownload
	}
	return OpenDownload(env, f, record.Schema)
}

var errBadDownload = fmt.Errorf("%w: the record of a download", chunk.ErrCorrupt)

// OpenDownload is ReadDownload for a caller that has read the field's schema.
func OpenDownload(env *table.Env, f Field, schema table.Schema) (Download, error) {
	if len(f.Trees) != 2 {
		return Download{}, errBadDownload
	}
	l, err := table.Compile(schema)
	return Download{Layout: l, Before: env.Trees.Open(f.Trees[1]), After: env.Trees.Open(f.Trees[0])}, err
}
