package files

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/tree"
)

// The export of a view may come back with no label, under any name, and on a laptop that didn't write it. It is then known
// by its cells: the file changes a cell to just what the view shows for it.

// A view may never end. Each gets viewTime, and viewTimePerRow for each of the file's rows.
const (
	viewTime       = 3 * time.Second
	viewTimePerRow = time.Millisecond
)

// computingView returns the name of a view that shows one of the file's edits already, or "".
func (im *importer) computingView(ctx context.Context, d *draft) (string, error) {
	views := im.work.Data.Catalog.Views
	if len(views) == 0 || im.Run == nil {
		return "", nil
	}
	edits, err := d.editSums()
	if err == nil && d.layout.Keyless() {
		err = d.dropStored(edits)
	}
	if err != nil || len(edits) == 0 {
		return "", err
	}
	count, err := d.current.Count()
	if err != nil {
		return "", err
	}
	var results []string
	for _, i := range d.given() {
		results = append(results, "v."+sqltext.Quote(d.layout.Columns[i].Name))
	}
	for _, view := range views {
		if !mayRead(im.work.Data.Catalog, view, d.layout) {
			continue
		}
		var found bool
		limited, cancel := context.WithTimeout(ctx, viewTime+time.Duration(d.Rows)*viewTimePerRow)
		sql := fmt.Sprintf("SELECT %s FROM %s v LIMIT %d", strings.Join(results, ", "), sqltext.Quote(view.Name), count+d.Rows)
		// A view that lacks one of the file's columns fails here, and so does one that could not be exported.
		_ = im.Run(limited, sql, func(r Result) (err error) {
			found, err = d.showsEdit(r, edits)
			return err
		})
		isSlow := limited.Err() != nil
		cancel()
		if found || isSlow && im.hasHeadings(ctx, view.Name, d.Names) {
			return view.Name, nil
		}
	}
	return "", ctx.Err()
}

// mayRead reports whether a view names a table, or another view.
func mayRead(catalog *table.Catalog, view table.View, l *table.Layout) bool {
	return slices.ContainsFunc(sqltext.Tokens(view.SQL), func(t sqltext.Token) bool {
		name := table.Fold(t.Unquoted())
		isOtherView := slices.ContainsFunc(catalog.Views, func(v table.View) bool { return v.Name != view.Name && table.Fold(v.Name) == name })
		return name == table.Fold(l.Name) || isOtherView
	})
}

// hasHeadings reports whether a view has just these columns. That is all that is known of one that is too slow to run.
func (im *importer) hasHeadings(ctx context.Context, view string, headings []string) (has bool) {
	_ = im.Run(ctx, "SELECT * FROM "+sqltext.Quote(view)+" LIMIT 0", func(r Result) error { // one that fails has no export
		has = slices.Equal(distinct(r.Names), headings)
		return nil
	})
	return has
}

// editSums returns the sums of the first cells that the file changes.
func (d *draft) editSums() (map[uint64]bool, error) {
	sums := map[uint64]bool{}
	for change, err := range tree.Diff(d.base, d.rows) {
		was, wasErr := origin.Decode(d.layout, change.Key, change.Old)
		is, isErr := origin.Decode(d.layout, change.Key, change.New)
		if err := errors.Join(err, wasErr, isErr); err != nil || len(sums) >= mostCompared {
			return sums, err
		}
		if is == nil || was == nil && !d.layout.Keyless() {
			continue
		}
		for _, i := range d.given() {
			if sum := d.cellSum(is, i); was == nil || sum != d.cellSum(was, i) {
				sums[sum] = true
			}
		}
	}
	return sums, nil
}

// dropStored is for a table without a key, where a row that the file adds may be one that the table has already.
func (d *draft) dropStored(edits map[uint64]bool) error {
	given := d.given()
	cursor := d.current.Cursor()
	for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
		row, err := origin.Decode(d.layout, cursor.Key(), cursor.Value())
		if err != nil {
			return err
		}
		delete(edits, d.cellSum(row, given[0]))
	}
	return cursor.Err()
}

// cellSum hashes a cell with its row's key. Without a key, it takes the whole row.
func (d *draft) cellSum(row []value.Value, column int) uint64 {
	if d.layout.Keyless() {
		return maphash.Bytes(d.seed, d.blur(nil, row, d.given()))
	}
	return maphash.Bytes(d.seed, d.blur(nil, row, append(slices.Clone(d.layout.KeyColumns), column))) + uint64(column)
}

// showsEdit is given rows with the file's columns.
func (d *draft) showsEdit(r Result, edits map[uint64]bool) (bool, error) {
	given := d.given()
	row := make([]value.Value, len(d.layout.Columns))
	for {
		shown, err := r.Next()
		if shown == nil || err != nil {
			return false, err
		}
		for at, i := range given {
			if row[i], err = d.layout.Columns[i].Type.Coerce(shown[at]); err != nil {
				row[i] = shown[at]
			}
		}
		if slices.ContainsFunc(given, func(i int) bool { return edits[d.cellSum(row, i)] }) {
			return true, nil
		}
	}
}
