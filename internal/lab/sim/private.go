package sim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// In a seed about private columns each visit has a private cell, whose box must be wherever the visit is: on each laptop
// after each command, and in each commit on a host. A box holds noise that follows from the visit's key, since nothing that
// keeps or moves one opens it.

const (
	secretColumn = "secret"
	secretGroup  = "office"
)

// addSecrets gives the visits that column.
func addSecrets(data table.Snapshot) table.Snapshot {
	visits := must.Get(data.Table(visitsTable))
	schema := visits.Clone()
	private := must.Get(value.Private(secretGroup, value.Type{}))
	schema.Columns = append(schema.Columns, table.Column{ID: secretColumn, Name: secretColumn, Type: private})
	return must.Get(data.With(table.Table{Layout: must.Get(table.Compile(schema)), Rows: visits.Rows}))
}

func boxOf(visit int64) []byte {
	noise := make([]byte, value.BoxOverhead+value.BoxBlock)
	_, _ = rand.NewChaCha8(chunk.Sum(fmt.Append(nil, secretColumn, visit))).Read(noise) // it can't fail
	return chunk.NewBox(noise)
}

// withSecret returns a visit's cells with its private one, if the table has that.
func (e *edit) withSecret(visit int64, cells []value.Value) []value.Value {
	at := must.Get(e.Table(visitsTable)).Position(secretColumn)
	if at < 0 {
		return cells
	}
	box, err := e.work.Repo.Store.Put(boxOf(visit))
	if err != nil {
		e.err = err
	}
	return append(cells[:at-1], value.Sealed{Group: secretGroup, Key: "0"}.Naming(box).Value())
}

// checkSecrets returns an error unless some chunks have the box of each visit in a snapshot, just as it was made.
func (w *World) checkSecrets(data table.Snapshot, chunks chunk.Reader) (err error) {
	if !w.Private || data.Catalog.Table(visitsTable) == nil {
		return nil
	}
	failure := scan(data, visitsTable, func(row *table.Row) {
		want := boxOf(row.Column(0).Int())
		got, failure := chunks.Get(chunk.Sum(want))
		if chunk.IsDamage(failure) || failure == nil && !bytes.Equal(got, want) {
			err = brokenPromise{fmt.Errorf("the private value of visit %d is lost", row.Column(0).Int())}
		}
		w.result.Counts["private values: checked"]++
	})
	if err == nil {
		return failure
	}
	return err
}

// checkSecretsAfter holds the laptop to that once a command has ended, however it did, as the next one will find the disk.
// It also asks verify's own check, which reads the whole history.
func (l *Laptop) checkSecretsAfter(p *process) {
	w := l.world
	if !w.Private {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	r, err := openDatabase(repo.Open, "/", repo.Options{FS: l.disk.Process()})
	if err != nil { // it is an unfinished clone
		return
	}
	defer r.Close()
	work := must.Get(r.View())
	gaps, err := r.Gaps(context.Background(), must.Get(work.Heads()), work.Data)
	if err == nil {
		err = w.checkSecrets(work.Data, r.Store)
	}
	if len(gaps) > 0 || err != nil {
		w.failf("after %s: %v %v", p, err, gaps)
	}
}
