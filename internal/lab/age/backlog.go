package age

import (
	"context"
	"crypto/sha256"
	"fmt"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

const schema = `
	CREATE TABLE plots (id INTEGER PRIMARY KEY, name TEXT, cover INTEGER);
	CREATE TABLE disputed_plots (id INTEGER PRIMARY KEY, name TEXT, cover INTEGER);
	CREATE TABLE sightings (id TEXT PRIMARY KEY, plot INTEGER, note TEXT);
	CREATE TABLE gauges (plot INTEGER, serial INTEGER, level INTEGER, PRIMARY KEY (plot, serial));
	CREATE TABLE diary (id INTEGER PRIMARY KEY, note TEXT);
	WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i + 1 < ?) INSERT INTO plots SELECT i, 'plot ' || i, -1 FROM s;
	WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i + 1 < ?) INSERT INTO disputed_plots SELECT i, 'plot ' || i, -1 FROM s`

const (
	// The syncs correct the plots in turn, so no two that are up to mostLag apart correct the same one.
	plots   = 10_000
	mostLag = plots / 4
	// Each pair of syncs that clash has a row of disputed_plots to itself, until those run out.
	disputedPlots = 30_000
	clashEvery    = 20

	commitsInBacklog = 6
	staff            = 1200
)

// A write gives a row of a table its first values, or deletes it.
type write struct {
	table   string
	values  []value.Value
	deletes bool
}

func number(n int) value.Value { return value.Int(int64(n)) }

func text(format string, args ...any) value.Value { return value.Text(fmt.Sprintf(format, args...)) }

func sightingID(sync, commit, row int) value.Value {
	h := sha256.Sum256(fmt.Append(nil, sync, commit, row))
	return text("%x-%x-%x-%x-%x", h[:4], h[4:6], h[6:8], h[8:10], h[10:16])
}

// clashes reports whether a sync corrects a cell that the one before it corrected too.
func clashes(sync int) bool { return sync%clashEvery == clashEvery-1 }

// writesOf returns what one commit of a sync does.
func (s Settings) writesOf(sync, commit int) (writes []write) {
	plot := number(sync % plots)
	if commit == 2 {
		writes = append(writes, write{table: "plots", values: []value.Value{plot, text("plot %d", sync%plots), number(sync)}})
		if clashes(sync) || clashes(sync+1) {
			id := sync / clashEvery % disputedPlots
			writes = append(writes, write{table: "disputed_plots", values: []value.Value{number(id), text("plot %d", id), number(sync)}})
		}
		return writes
	}
	for row := range s.Rows {
		serial := number(sync*s.Rows + row)
		w := write{table: "sightings", values: []value.Value{sightingID(sync, commit, row), plot, text("seen in sync %d", sync)}}
		switch old := sync - 2*s.Lag; {
		case commit == 1:
			w = write{table: "gauges", values: []value.Value{plot, serial, number(sync % 977)}}
		case commit == 4 && row == 0 && sync%10 == 9 && old >= 0:
			w.values[0] = sightingID(old, 0, 0)
			w.deletes = true
		case commit == commitsInBacklog-1:
			w = write{table: "diary", values: []value.Value{serial, text("day of sync %d", sync)}}
		}
		writes = append(writes, w)
	}
	return writes
}

// apply returns some tables with the writes made.
func apply(ctx context.Context, data table.Snapshot, writes []write) (table.Snapshot, error) {
	e := data.Edit()
	for _, w := range writes {
		rows, err := e.Table(w.table)
		if err != nil {
			return data, err
		}
		row := make([]value.Value, len(rows.Columns))
		copy(row, w.values)
		key, err := rows.AppendKey(nil, row)
		if err != nil {
			return data, err
		}
		var cells []byte
		if !w.deletes {
			cells = rows.AppendCells([]byte{}, row)
		}
		if err := rows.Set(key, cells); err != nil {
			return data, err
		}
	}
	return e.Snapshot(ctx)
}
