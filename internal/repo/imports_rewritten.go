package repo

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// Other laptops know a file by its sampled rows, as they were committed. So a commit names only those that it has, and
// says which of their columns were rewritten after the import. To tell, this laptop notes digests that never leave it.

const (
	samplesNote = "import-samples"
	// mostSamples is how many imports have their samples noted.
	mostSamples = 64
)

// A sample has the digests of one import's sampled rows, by their keys in hexadecimal.
type sample struct {
	ID   string                         `json:"id"`
	Rows map[string]map[table.ID][]byte `json:"rows"`
}

// RecordImport notes that the working set has just taken a file's edits.
func (w *Work) RecordImport(i history.Import) error {
	w.Facts = w.Facts.With(i.Field())
	if len(i.Sample) == 0 {
		return nil
	}
	taken, err := w.sampleOf(i)
	w.ChangeMetadata(func(n *Metadata) error {
		var all []sample
		if _, err := n.Recall(samplesNote, &all); err != nil {
			return err
		}
		return n.Remember(samplesNote, append(all[max(len(all)+1-mostSamples, 0):], taken))
	})
	return err
}

func (w *Work) sampleOf(i history.Import) (sample, error) {
	s := sample{ID: i.ID, Rows: map[string]map[table.ID][]byte{}}
	at := slices.IndexFunc(w.Data.Catalog.Tables, func(l *table.Layout) bool { return l.ID == i.Table })
	if at < 0 {
		return s, nil
	}
	t := w.Data.At(at)
	row := t.NewRow()
	for _, key := range i.Sample {
		cells, found, err := t.Rows.Get(key)
		if found {
			err = row.Reset(key, cells)
		}
		if err != nil {
			return s, err
		}
		if found {
			s.Rows[hex.EncodeToString(key)] = digestsOf(t.Layout, row)
		}
	}
	return s, nil
}

func digestsOf(l *table.Layout, row *table.Row) map[table.ID][]byte {
	const size = 4
	digests := map[table.ID][]byte{}
	for i, c := range l.Columns {
		digest := sha256.Sum256(row.Column(i).AppendText(nil))
		digests[c.ID] = digest[:size]
	}
	return digests
}

// withSamplesChecked returns a commit's fields, in which each import's sample is brought up to date.
func (w *Work) withSamplesChecked(ctx context.Context, fields history.Fields) (history.Fields, error) {
	imports, err := fields.Tagged(history.TagImport).Imports()
	if len(imports) == 0 {
		return fields, err
	}
	var all []sample
	if _, err := w.Metadata.Recall(samplesNote, &all); err != nil {
		return nil, err
	}
	fields = fields.Without(func(f history.Field) bool { return f.Tag == history.TagImport })
	for _, i := range imports {
		now, err := w.sampleOf(i)
		if err != nil {
			return nil, err
		}
		i.Sample = slices.DeleteFunc(i.Sample, func(key []byte) bool { return now.Rows[hex.EncodeToString(key)] == nil })
		if at := slices.IndexFunc(all, func(s sample) bool { return s.ID == i.ID }); at >= 0 {
			i.Rewritten = rewritten(all[at], now)
		}
		fields = fields.With(i.Field())
	}
	return fields, nil
}

// rewritten returns the columns that differ in at least half of the rows that are left, or that are new.
func rewritten(was, now sample) []table.ID {
	differences := map[table.ID]int{}
	for key, row := range now.Rows {
		for column, digest := range row {
			if !slices.Equal(digest, was.Rows[key][column]) {
				differences[column]++
			}
		}
	}
	maps.DeleteFunc(differences, func(_ table.ID, n int) bool { return 2*n < len(now.Rows) })
	return slices.Sorted(maps.Keys(differences))
}
