package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/judge/ledger"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A Visit is one piece of work.
type Visit struct {
	Site int64
	// Count is added to the site's total.
	Count int64
	// SetStatus makes it clash with any other visit that sets this site's status, and that it has not seen.
	SetStatus bool
	// Bytes is how much it carries that can't be compressed.
	Bytes int
	// PhotoBytes is the size of its FILE, if it has one, whose bytes follow from photoSeed.
	PhotoBytes int
	photoSeed  uint64

	// typesTotal has it give the site's total a new value instead.
	typesTotal bool
	// These need rules. It adds a species, adds a row to the stock, and deletes the blocks of stock that it names.
	namesSpecies, restocks bool
	culls                  []int64
}

// writes are what some edits do, by place.
type writes map[ledger.Place]ledger.Write

// join adds later writes, as one commit would hold them with these.
func (ws writes) join(later writes) {
	for p, write := range later {
		ws.add(p, write)
	}
}

func (ws writes) add(p ledger.Place, later ledger.Write) {
	first, found := ws[p]
	switch {
	case !found:
		ws[p] = later
	case later.Kind == ledger.Adds:
		first.Value = number(amount(first.Value) + amount(later.Value))
		ws[p] = first
	case first.Kind == ledger.Adds:
		later.Saw = number(amount(later.Saw) - amount(first.Value))
		ws[p] = later
	default:
		first.Value = later.Value
		ws[p] = first
	}
}

func amount(text string) int64 { return must.Get(strconv.ParseInt(cmp.Or(text, "0"), 10, 64)) }

// typedTotal is a count that no additions come to.
func typedTotal(key int64) int64 { return key << 32 }

// An edit makes changes to a working set, and notes them.
type edit struct {
	*table.Editor
	ctx    context.Context
	work   *repo.Work
	writes writes
	err    error
}

// change has do edit a working set, and returns what it wrote.
func change(ctx context.Context, w *repo.Work, do func(*edit)) (_ writes, err error) {
	e := &edit{Editor: w.Data.Edit(), ctx: ctx, work: w, writes: writes{}}
	do(e)
	if e.err != nil {
		return nil, e.err
	}
	w.Data, err = e.Snapshot(ctx)
	return e.writes, err
}

// apply makes the visit, as row key.
func (v Visit) apply(e *edit, key int64) {
	photo := make([]byte, v.Bytes)
	_, _ = rand.NewChaCha8(chunk.Sum(fmt.Append(nil, key))).Read(photo) // it can't fail
	cells := []value.Value{value.Int(v.Site), value.Blob(photo), v.attach(e)}
	cells = e.withSecret(key, cells)
	e.insert(visitsTable, key, cells[:len(must.Get(e.Table(visitsTable)).Columns)-1]...)
	if v.typesTotal {
		e.write(sitesTable, v.Site, "total", ledger.Types, typedTotal(key))
	} else if v.Count != 0 {
		e.write(sitesTable, v.Site, "total", ledger.Adds, v.Count)
	}
	if v.SetStatus {
		e.write(sitesTable, v.Site, "status", ledger.Sets, key)
	}
	if v.namesSpecies {
		e.insert(speciesTable, key, value.Int(key))
	}
	if v.restocks {
		e.insert(stockTable, key, value.Int(key))
	}
	for _, block := range v.culls {
		e.cull(block)
	}
}

func insert(e *table.Editor, name string, key int64, cells ...value.Value) error {
	rows := must.Get(e.Table(name))
	return rows.Set(value.AppendKey(nil, value.Int(key)), rows.AppendCells(nil, append([]value.Value{value.Int(key)}, cells...)))
}

func (e *edit) insert(name string, key int64, cells ...value.Value) {
	e.err = cmp.Or(e.err, insert(e.Editor, name, key, cells...))
	e.writes[placeOf(name, key, "")] = ledger.Write{Value: present}
}

func (e *edit) cull(block int64) {
	rows := must.Get(e.Table(stockTable))
	for i := range int64(blockSize(block)) {
		e.err = cmp.Or(e.err, rows.Set(value.AppendKey(nil, value.Int(block*blockKeys+i)), nil))
	}
	e.writes[placeOf(stockTable, block*blockKeys, "")] = ledger.Write{Value: deleted, Deletes: blockSize(block)}
}

// write adds n to a cell, or sets it to n.
func (e *edit) write(name string, key int64, column string, kind ledger.Kind, n int64) {
	rows := must.Get(e.Table(name))
	encoded := value.AppendKey(nil, value.Int(key))
	row := rows.NewRow()
	cells, err := rows.Get(encoded)
	if err == nil {
		err = row.Reset(encoded, cells)
	}
	if err != nil {
		e.err = err
		return
	}
	values := row.AppendValues(nil)
	at := rows.Position(column)
	write := ledger.Write{Kind: kind, Value: number(n)}
	if kind == ledger.Adds {
		e.err = cmp.Or(e.err, e.work.NoteAddition(e.ctx, rows.Layout, at, encoded, n))
		n += values[at].Int()
	} else {
		write.Saw = number(values[at].Int())
	}
	values[at] = value.Int(n)
	e.err = cmp.Or(e.err, rows.Set(encoded, rows.AppendCells(nil, values)))
	e.writes[placeOf(name, key, column)] = write
}
