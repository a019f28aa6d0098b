package twins

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// mostRows bounds the new rows of one batch that are held, besides the sampled ones. Any twin among them stops the merge.
const mostRows = 100_000

// A batch is what one commit did to a table into which it imported, or to which it may have brought rows back.
type batch struct {
	commit  *history.Commit
	layout  *table.Layout
	imports []history.Import
	// unkeyed says that some import made up keys.
	unkeyed bool
	// undone is set if the batch is the way back from that commit to this one.
	undone *history.Commit

	// The rest is filled in by read. edited has the keys of all the rows that it wrote, and rows are those that it added.
	edited map[string]bool
	rows   []*row
	// samples has the sampled rows of each import, with only the columns that are as its file had them.
	samples [][]*row
	// stamped says, by column, that the values there seem to be the import's defaults, and not the file's.
	stamped []bool
}

// A row is a new one. Its hashes say nothing of which column holds what, since the sides may have changed the columns.
type row struct {
	key []byte
	// values has a hash of each value outside the key, sorted, and keyParts one of each part of the key, in order.
	values, keyParts []uint64
	// hash stands for all of it but what is made up. Under typed keys it also leaves out references, which follow their parents.
	hash uint64
}

// MayBringRows reports whether a commit may have added a file's rows.
func MayBringRows(c *history.Commit) bool { return c.Fields.HasImports() || c.Fields.WentBack() }

// Bringing passes the commits of which MayBringRows is true.
func Bringing() history.Filter {
	return history.Tagged(history.TagImport, history.TagFileAct, history.TagWentBack)
}

func (x *Index) batchesOf(c *history.Commit) (batches []*batch, err error) {
	if known, ok := x.batches[c.Hash]; ok || !MayBringRows(c) {
		return known, nil
	}
	imports, err := c.Fields.Imports()
	if err != nil {
		return nil, err
	}
	catalog, err := x.graph.Catalog(c)
	if err != nil {
		return nil, err
	}
	for _, l := range catalog.Tables {
		b := &batch{commit: c, layout: l}
		for _, i := range imports {
			if i.Table == l.ID && (i.Unkeyed || i.IsCopy) {
				b.imports = append(b.imports, i)
				b.unkeyed = b.unkeyed || i.Unkeyed
			}
		}
		if b.imports == nil {
			b.unkeyed = mayBringBack(c, l)
		}
		if b.imports != nil || b.unkeyed {
			batches = append(batches, b)
		}
	}
	x.batches[c.Hash] = batches
	return batches, nil
}

// mayBringBack reports whether a commit may have brought deleted rows with made-up keys back to a table.
func mayBringBack(c *history.Commit, l *table.Layout) bool {
	return c.Fields.WentBack() && len(c.Parents) == 1 && rowops.HasMadeUpKey(l)
}

func (b *batch) isInTableOf(other *batch) bool {
	return b.layout.ID == other.layout.ID || strings.EqualFold(b.layout.Name, other.layout.Name)
}

// isPartial reports whether rows of other batches may have more of a file's values than the sampled ones do.
func (b *batch) isPartial() bool {
	return slices.ContainsFunc(b.imports, func(i history.Import) bool { return len(i.Rewritten) > 0 })
}

// read fills in the rows, the first time that it is called.
func (b *batch) read(ctx context.Context, g *history.Graph) error {
	if b.edited != nil {
		return nil
	}
	delta, err := b.delta(ctx, g)
	if err != nil {
		return err
	}
	b.edited = map[string]bool{}
	b.samples = make([][]*row, len(b.imports))
	for _, t := range delta.Tables {
		if t.To != nil && t.To.ID == b.layout.ID {
			return errors.Join(b.findStamps(t.Rows), b.readChanges(t.Rows))
		}
	}
	return nil
}

func (b *batch) delta(ctx context.Context, g *history.Graph) (table.Delta, error) {
	if b.undone != nil {
		return g.Delta(ctx, b.undone, b.commit)
	}
	return g.OwnDelta(ctx, b.commit)
}

// findStamps fills in stamped. A clock that stamps the first few rows may tick once meanwhile, and a UUID is never the same.
func (b *batch) findStamps(changes tree.Changes) error {
	const mostTimes = 2
	b.stamped = make([]bool, len(b.layout.Columns))
	seen := make([][]string, len(b.stamped))
	stored := b.layout.NewRow()
	read := 0
	for change, err := range changes {
		if err == nil && change.Old != nil {
			continue
		}
		if err := errors.Join(err, stored.Reset(change.Key, change.New)); err != nil {
			return err
		}
		for i := range seen {
			seen[i] = append(seen[i], string(stored.Raw(i)))
		}
		if read++; read == history.MostSampled {
			break
		}
	}
	for i := range seen {
		column := &b.layout.Columns[i]
		slices.Sort(seen[i])
		b.stamped[i] = column.HasLateDefault() && (column.DefaultsToUUID() || len(slices.Compact(seen[i])) <= mostTimes)
	}
	return nil
}

func (b *batch) readChanges(changes tree.Changes) error {
	stored := b.layout.NewRow()
	for change, err := range changes {
		if err != nil {
			return err
		}
		if len(b.edited) < mostRows {
			b.edited[string(change.Key)] = true
		}
		samplers := b.samplersOf(change.Key)
		if change.Old != nil || len(b.rows) >= mostRows && samplers == nil {
			continue
		}
		if err := stored.Reset(change.Key, change.New); err != nil {
			return err
		}
		b.rows = append(b.rows, b.hashRow(change.Key, stored, nil))
		for _, at := range samplers {
			b.samples[at] = append(b.samples[at], b.hashRow(change.Key, stored, b.imports[at].Rewritten))
		}
	}
	return nil
}

// samplersOf returns the places of the imports whose samples a new row belongs to.
func (b *batch) samplersOf(key []byte) (places []int) {
	for at, i := range b.imports {
		if i.Unkeyed && len(b.samples[at]) < history.MostSampled && i.Samples(key) {
			places = append(places, at)
		}
	}
	return places
}

// seed may differ from run to run, since hashes are only compared.
var seed = maphash.MakeSeed()

func (b *batch) hashRow(key []byte, stored *table.Row, without []table.ID) *row {
	l := b.layout
	r := &row{key: bytes.Clone(key)}
	for i := range l.Columns {
		v := stored.Column(i)
		hash := hashValue(v)
		isMadeUp := l.InKey(i) && (i == l.MadeUpKey() || l.Columns[i].Default != "") || b.isDefault(i, v)
		switch {
		case l.InKey(i) && !b.unkeyed:
			r.keyParts = append(r.keyParts, hash)
		case !v.IsNull() && !isMadeUp && !slices.Contains(without, l.Columns[i].ID):
			r.values = append(r.values, hash)
			if b.unkeyed || !l.Refers(i) {
				r.hash += hash
			}
		}
	}
	slices.Sort(r.values)
	return r
}

// hashValue returns a hash that a change of the column's type leaves as it is.
func hashValue(v value.Value) uint64 {
	return maphash.Bytes(seed, bytes.TrimSuffix(v.AppendText(nil), []byte(".0")))
}

// isDefault reports whether a value may be the default of column i, which a row lacks on a side without that column.
func (b *batch) isDefault(i int, v value.Value) bool {
	c := &b.layout.Columns[i]
	return c.HasLateDefault() && (!b.unkeyed || b.stamped[i]) || bytes.Equal(value.AppendCell(nil, v), c.Fill)
}
