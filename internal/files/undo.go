package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"tabletrail/internal/history"
	"tabletrail/internal/table"
	"tabletrail/internal/tree"
	"tabletrail/internal/value"
)

// A file that nothing identifies may still be an old copy of the table: a CSV from another laptop, say. Overwriting
// with it would undo the work done since. History gives that away, because commits keep old values: such a file
// puts cells back as they were, brings back deleted rows, or lacks all that the latest commits added.

// An undoing is an inquiry into what overwriting the table with some rows would take back.
type undoing struct {
	*importer
	from, next tree.Tree
	seed       maphash.Seed
	// touched holds sorted hashes of the keys whose rows would change. arriving holds those of the content of new
	// rows, if the file has rows without a key. thins says that it drops some of the table's rows, but not all.
	touched, arriving []uint64
	thins             bool

	// has and lacks are the commits that added a row which the file has, or lacks. A nil commit is the working set.
	has   map[*history.Commit]bool
	lacks []undone
	found []undone
}

// undone is what the file takes back of one commit: how many cells and rows, and the first of them.
type undone struct {
	commit *history.Commit
	size   int
	first  string
}

func (u undone) String() string {
	if u.commit == nil {
		return u.first + " since the last commit"
	}
	return fmt.Sprintf("%s in commit %s, by %s on %s", u.first, u.commit.Hash.Short(), u.commit.Author, u.commit.Time.Format(time.DateOnly))
}

// refuseUndoing returns an error if going from the base's rows, or with no base the table's, to next would take back
// earlier work. So it also catches a file that is older than the export which it was taken for. It lets pass a few
// cells in a file at an export's own path, and the user's own work in a table that has never left this database.
func (im *importer) refuseUndoing(ctx context.Context, base *suspect, next tree.Tree, n Counts) error {
	if n.edits() == 0 {
		return nil
	}
	u := &undoing{importer: im, from: im.table.Rows, next: next, seed: maphash.MakeSeed(),
		thins: n.Deleted > 0 && n.Rows > n.Added, has: map[*history.Commit]bool{}}
	if err := u.search(ctx, base, n.madeUp > 0); err != nil || len(u.found) == 0 {
		return err
	}
	others := slices.IndexFunc(u.found, func(f undone) bool { return f.commit != nil && f.commit.Author != im.who.Author })
	what := u.found[max(others, 0)].String()
	size := 0
	for _, f := range u.found {
		size += f.size
	}
	if base != nil && base.record == im.named() && size <= coincidences || others < 0 && len(im.work.Notes.Remotes) == 0 && len(im.records) == 0 {
		im.sheet.Notes = append(im.sheet.Notes, "the file "+what)
		return nil
	}
	before := "HEAD"
	if c := u.found[0].commit; c != nil {
		before = c.Against().Short()
	}
	why := fmt.Sprintf("it may be an old copy of %s, and would undo newer work: it %s", im.table.Name, what)
	choices := choice("REV", "if it began as that revision, such as "+before+", to take only what was edited in it")
	if base != nil {
		choices += base.choice()
	}
	return ask(why, choices)
}

// search fills in what is found, oldest first.
func (u *undoing) search(ctx context.Context, base *suspect, unkeyed bool) (err error) {
	w, then := u.work, u.work.Head
	if base != nil {
		u.from = base.rows
		if then, err = w.Repo.Graph.Load(base.Commit); err != nil {
			return err
		}
	}
	r, err := recordAt(ctx, w, then, u.table.Layout)
	if err != nil || r == nil || r.layout.ID != u.table.ID && u.from.Root().IsZero() { // a new table has no past
		return err
	}
	committed, err := r.carry(ctx, w, r.Rows, u.table.Layout)
	if errors.Is(err, table.ErrRekey) { // no row can be followed across a change of key
		return nil
	}
	if err == nil {
		err = u.index(unkeyed)
	}
	if err == nil {
		err = u.searchCommits(ctx, then, r.Table)
	}
	if err == nil && base == nil && !committed.Root().IsZero() {
		err = u.searchUncommitted(committed)
	}
	if err != nil {
		return err
	}
	return u.findMissingCommits()
}

func (u *undoing) index(unkeyed bool) error {
	for c, err := range tree.Diff(u.from, u.next) {
		if err != nil {
			return err
		}
		if u.touched = append(u.touched, maphash.Bytes(u.seed, c.Key)); unkeyed && c.Old == nil {
			row, err := u.decode(c.Key, c.New)
			if err != nil {
				return err
			}
			u.arriving = append(u.arriving, u.contentHash(row))
		}
	}
	slices.Sort(u.touched)
	slices.Sort(u.arriving)
	return nil
}

func (u *undoing) contentHash(row []value.Value) uint64 {
	return maphash.Bytes(u.seed, appendContentSum(nil, row, u.sheet.contentColumns()))
}

// matters picks the changes that are worth decoding.
func (u *undoing) matters(c *history.Commit, change tree.Change) bool {
	_, touched := slices.BinarySearch(u.touched, maphash.Bytes(u.seed, change.Key))
	if change.Old == nil {
		return u.thins && !u.has[c]
	}
	return touched || len(u.arriving) > 0
}

func (u *undoing) searchCommits(ctx context.Context, head *history.Commit, name string) error {
	lineage, err := u.work.Repo.Graph.Lineage(head, name)
	if err != nil {
		return err
	}
	sources := table.MatchColumns(lineage.Layout, u.table.Layout)
	present := func(row []value.Value) (now []value.Value) {
		for i := 0; row != nil && i < len(sources); i++ {
			var v value.Value
			if sources[i] >= 0 {
				v, _ = u.table.Columns[i].Type.Coerce(row[sources[i]]) // what no longer fits can't come back
			}
			now = append(now, v)
		}
		return now
	}
	for v, err := range lineage.Edits(ctx, u.matters) {
		if err == nil {
			err = u.examine(v.Commit, v.Key, present(v.Old), present(v.New))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (u *undoing) searchUncommitted(committed tree.Tree) error {
	for c, err := range tree.Diff(committed, u.from) {
		if err == nil && u.matters(nil, c) {
			was, oldErr := u.decode(c.Key, c.Old)
			is, newErr := u.decode(c.Key, c.New)
			if err = errors.Join(oldErr, newErr); err == nil {
				err = u.examine(nil, c.Key, was, is)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// examine compares what a commit did to one row with what the file would do to it.
func (u *undoing) examine(c *history.Commit, key []byte, was, became []value.Value) error {
	now, nowErr := u.rowIn(u.from, key)
	next, nextErr := u.rowIn(u.next, key)
	if err := cmp.Or(nowErr, nextErr); err != nil {
		return err
	}
	row := "a row"
	if !u.table.Keyless() {
		row = "the row " + u.table.DescribeKey(key)
	}
	note := func(list *[]undone, format string, args ...any) {
		if n := len(*list); n == 0 || (*list)[n-1].commit != c {
			*list = append(*list, undone{commit: c, first: fmt.Sprintf(format, args...)})
		}
		(*list)[len(*list)-1].size++
	}
	switch {
	case was == nil && next != nil && now != nil:
		u.has[c] = true
	case was == nil && now != nil:
		note(&u.lacks, "lacks %s, and all else that was added", row)
	case was == nil:
	case next == nil:
		if _, back := slices.BinarySearch(u.arriving, u.contentHash(was)); back && (became == nil || u.contentHash(became) != u.contentHash(was)) {
			note(&u.found, "brings back %s as it was before it changed", row)
		}
	case now == nil && became == nil:
		note(&u.found, "brings back %s, which was deleted", row)
	case now != nil && became != nil:
		for _, i := range u.sheet.given() {
			if next[i].Equal(was[i]) && !next[i].Equal(now[i]) && !was[i].Equal(became[i]) {
				note(&u.found, "puts %s back from %s to %s in %s, which was changed", u.table.Columns[i].Name, now[i], next[i], row)
			}
		}
	}
	return nil
}

// findMissingCommits finds the commits of whose new rows the file has none. A file that has those of a later commit
// is no older than they are, and lacks them on purpose.
func (u *undoing) findMissingCommits() error {
	if !u.thins || u.has[nil] {
		return nil
	}
	known := u.work.Repo.Graph.Ancestry()
	for c := range u.has {
		known.Add(c)
	}
	for _, missing := range u.lacks {
		if missing.commit != nil {
			if older, err := known.Contains(missing.commit); err != nil {
				return err
			} else if older {
				continue
			}
		}
		u.found = append(u.found, missing)
	}
	slices.SortStableFunc(u.found, func(a, b undone) int { return cmp.Compare(u.height(a.commit), u.height(b.commit)) })
	return nil
}

func (u *undoing) height(c *history.Commit) uint64 {
	if c == nil {
		return u.work.Head.Height + 1
	}
	return c.Height
}

func (u *undoing) rowIn(rows tree.Tree, key []byte) ([]value.Value, error) {
	cells, _, err := rows.Get(key)
	if err != nil {
		return nil, err
	}
	return u.decode(key, cells)
}

// decode returns nil for no cells.
func (u *undoing) decode(key, cells []byte) ([]value.Value, error) {
	if cells == nil {
		return nil, nil
	}
	row := u.table.NewRow()
	if err := row.Reset(key, cells); err != nil {
		return nil, err
	}
	return row.AppendValues(nil), nil
}
