package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/tree"
)

// A correction that takes back some of an import before its commit leaves nothing in the history. So the laptop notes which
// cells the import changed, without their values. Those that its commit doesn't change were taken back.

// mostNotedCells is how many are noted. After a larger import, all of a column that was edited is in doubt.
const mostNotedCells = 100_000

// A changedCell is a cell in which two versions of a row differ. No row counts as one of NULLs.
type changedCell struct {
	hash          uint64
	column        int
	key           []byte
	before, after []value.Value
}

func (d *draft) hasKeys() bool {
	return !d.layout.Keyless() && !slices.ContainsFunc(d.layout.KeyColumns, func(i int) bool { return !slices.Contains(d.places, i) })
}

// eachChangedCell visits those in the file's columns. A row is known by its key, or by its content if the file has no keys.
func (d *draft) eachChangedCell(ctx context.Context, from, to tree.Tree, visit func(changedCell) error) error {
	given := d.given()
	hasKeys := d.hasKeys()
	none := make([]value.Value, len(d.layout.Columns))
	for change, err := range tree.Diff(from, to) {
		before, errBefore := origin.Decode(d.layout, change.Key, change.Old)
		after, errAfter := origin.Decode(d.layout, change.Key, change.New)
		if err := cmp.Or(err, errBefore, errAfter, ctx.Err()); err != nil {
			return err
		}
		was, is := before, after
		content := after
		if before == nil {
			was = none
		}
		if after == nil {
			is, content = none, before
		}
		name := value.Blob(change.Key)
		if !hasKeys {
			name = value.Int(int64(contentHash(content, given)))
		}
		for _, i := range given {
			if was[i].Equal(is[i]) {
				continue
			}
			hash := contentHash([]value.Value{name, value.Text(string(d.layout.Columns[i].ID))}, []int{0, 1})
			if err := visit(changedCell{hash, i, change.Key, before, after}); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteCells gives the record of an import the cells that are changed since the last commit, unless they are too many.
func (im *importer) noteCells(ctx context.Context, d *draft, r *origin.Record, now table.Table) error {
	before, err := im.rowsAt(ctx, im.work.Head, now)
	if err != nil {
		return err
	}
	var hashes []uint64
	err = d.eachChangedCell(ctx, before, now.Rows, func(c changedCell) error {
		if hashes = append(hashes, c.hash); len(hashes) > mostNotedCells {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	slices.Sort(hashes)
	return cmp.Or(err, r.KeepCells(im.work.Repo.Store, hashes))
}

func hasHash(sorted []uint64, hash uint64) bool {
	_, has := slices.BinarySearch(sorted, hash)
	return has
}

// searchUnwritten notes the cells that the draft changes, and in which an earlier import was taken back before its commit.
func (o *overwriting) searchUnwritten(ctx context.Context) error {
	imports := slices.DeleteFunc(slices.Clone(o.imports), func(r *origin.Record) bool { return r.Written == nil })
	if len(imports) == 0 {
		return nil
	}
	var drafted []uint64
	err := o.eachChangedCell(ctx, o.current, o.rows, func(c changedCell) error {
		drafted = append(drafted, c.hash)
		return nil
	})
	if err != nil {
		return err
	}
	slices.Sort(drafted)
	for i, r := range imports {
		noted, err := r.LoadCells(o.im.work.Repo.Store)
		mayMatter := slices.ContainsFunc(noted, func(hash uint64) bool { return hasHash(drafted, hash) })
		if r.Cells.IsZero() { // so wide a doubt has to end, or each night's list would ask
			mayMatter = i == len(imports)-1 || o.im.isOfThisFile(r)
		}
		if mayMatter && err == nil {
			err = o.weighUnwritten(ctx, r, noted)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// An importsWork is the commit that followed an import, or the uncommitted work.
type importsWork struct {
	before, after tree.Tree
	fields        history.Fields
	when          string
}

// workAfter returns nil if this branch has none, or if it has just the rows that the import left.
func (o *overwriting) workAfter(ctx context.Context, r *origin.Record) (*importsWork, error) {
	w := o.im.work
	since, err := w.Repo.Graph.Load(r.Commit)
	if err != nil {
		return nil, err
	}
	work := &importsWork{after: o.current, fields: w.Facts, when: "in uncommitted work"}
	if since.Hash != w.Head.Hash {
		later, err := w.Repo.Graph.Ancestry(since).Missing(w.Head)
		at := slices.IndexFunc(later, func(c *history.Commit) bool {
			return len(c.Parents) == 1 && c.Against() == since.Hash && c.Author == r.Author
		})
		if at < 0 || err != nil {
			return nil, err
		}
		work.fields = later[at].Fields
		work.when = origin.Credit(later[at])
		if work.after, err = o.im.rowsAt(ctx, later[at], o.im.table); err != nil {
			return nil, err
		}
	}
	if work.after.Root() == r.Held {
		return nil, nil
	}
	work.before, err = o.im.rowsAt(ctx, since, o.im.table)
	return work, err
}

func (o *overwriting) weighUnwritten(ctx context.Context, r *origin.Record, noted []uint64) error {
	work, err := o.workAfter(ctx, r)
	if work == nil || err != nil {
		return err
	}
	mayBeImported := func(c changedCell) bool { return r.Cells.IsZero() || hasHash(noted, c.hash) }
	unwritten, err := o.draftedInEditedColumns(ctx, r, work, mayBeImported)
	if len(unwritten) == 0 || err != nil {
		return err
	}
	imports, _ := work.fields.Imports()
	isKept := slices.ContainsFunc(imports, func(i history.Import) bool { return i.ID == r.ID })
	err = o.eachChangedCell(ctx, work.before, work.after, func(c changedCell) error {
		isKept = isKept || mayBeImported(c)
		delete(unwritten, c.hash)
		return nil
	})
	if !isKept || err != nil { // an import that was discarded whole may be made again
		return err
	}
	return o.eachChangedCell(ctx, o.current, o.rows, func(c changedCell) error {
		if !unwritten[c.hash] {
			return nil
		}
		return o.noteUnwritten(work, c)
	})
}

// draftedInEditedColumns returns the hashes of the draft's wanted cells, in the columns that were edited after an import.
func (o *overwriting) draftedInEditedColumns(ctx context.Context, r *origin.Record, work *importsWork, wanted func(changedCell) bool) (map[uint64]bool, error) {
	written, err := o.im.sumChanges(ctx, work.before, table.Table{Layout: o.layout, Rows: work.after})
	if err != nil {
		return nil, err
	}
	isEdited := func(i int) bool { return written[o.layout.Columns[i].ID] != r.Written[o.layout.Columns[i].ID] }
	mayHaveOtherRows := !o.hasKeys() || slices.ContainsFunc(o.layout.KeyColumns, isEdited)
	hashes := map[uint64]bool{}
	err = o.eachChangedCell(ctx, o.current, o.rows, func(c changedCell) error {
		keepsRow := c.before != nil && c.after != nil
		if wanted(c) && isEdited(c.column) && (keepsRow || mayHaveOtherRows) {
			hashes[c.hash] = true
		}
		return nil
	})
	return hashes, err
}

// noteUnwritten counts a loss, unless the cell has been changed since the correction.
func (o *overwriting) noteUnwritten(work *importsWork, c changedCell) error {
	left, err := origin.Row(o.layout, work.after, c.key)
	if err != nil || (left == nil) != (c.before == nil) || left != nil && !left[c.column].Equal(c.before[c.column]) {
		return err
	}
	var what string
	switch {
	case c.before == nil:
		what = "adds " + origin.Describe(o.layout, c.after) + ", which may have been deleted"
	case c.after == nil:
		what = "deletes " + origin.Describe(o.layout, c.before) + ", which may have been put back"
	default:
		what = fmt.Sprintf("writes %s for %s in %s, which may have been corrected",
			origin.Show(c.after[c.column]), o.layout.Columns[c.column].Name, origin.Describe(o.layout, c.before))
	}
	return o.note(step{when: work.when, isOthers: true}, false, what)
}
