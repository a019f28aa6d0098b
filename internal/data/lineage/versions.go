package lineage

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A Version is a row as one commit found it and left it. Each side has a value for every column of the Lineage's
// Layout, NULL for those that did not exist yet, or is nil where there was no row.
type Version struct {
	Commit *history.Commit
	// Key is the row's key as that commit encodes it.
	Key      []byte
	Old, New []value.Value
}

// Versions yields, oldest first, what each commit did to the rows whose first key columns hold these values, which
// are in those columns' types. With no values it yields all rows.
//
// A merge is there only for a row that it had to settle itself, because the edits of its sides don't simply follow
// each other. Merges that only pass on how another settled a row are left out, and so are the commits of a split, which
// are nobody's work.
func (l *Lineage) Versions(ctx context.Context, key []value.Value) iter.Seq2[Version, error] {
	return versions{Lineage: l, key: key}.all(ctx)
}

// HiddenVersions is Versions for one row of a table without a declared key, given its encoded hidden key.
func (l *Lineage) HiddenVersions(ctx context.Context, key []byte) iter.Seq2[Version, error] {
	return versions{Lineage: l, hiddenKey: key, hidden: true, among: [][]byte{key}}.all(ctx)
}

// Edits is Versions for all rows, made cheap for a caller who wants few of them. It passes over a bulk load into an
// empty table, and decodes only the changes that wanted asks for. Changes whose keys are encoded in an older way are
// always yielded, since wanted could not read them. If wanted asks only for the rows with some keys, among may list those.
func (l *Lineage) Edits(ctx context.Context, among [][]byte, wanted func(*history.Commit, tree.Change) bool) iter.Seq2[Version, error] {
	return versions{Lineage: l, among: among, filter: wanted}.all(ctx)
}

// versions is one question about rows.
type versions struct {
	*Lineage
	stages []*stage
	// among, unless it is nil, has the encoded keys of the only rows that are needed.
	among     [][]byte
	key       []value.Value
	hidden    bool // the row is named by hiddenKey
	hiddenKey []byte
	filter    func(*history.Commit, tree.Change) bool
	// row is the one row that is wanted, if the whole key was given.
	row *trace
	// settled holds the rows whose latest version is a merge's, by key.
	settled map[string][]byte
}

func (v versions) all(ctx context.Context) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		v.settled = map[string][]byte{}
		var err error
		if len(v.key) > 0 && len(v.key) == len(v.Layout.KeyColumns) {
			if v.row, err = v.trace(ctx, v.key); err == nil {
				v.stages = v.row.stages
			}
		} else {
			v.stages, err = v.editing(ctx, v.key, v.among)
		}
		for i, more := 0, true; err == nil && more && i < len(v.stages); i++ {
			if v.mayMatter(v.stages[i]) {
				more, err = v.visit(ctx, i, yield)
			}
			if s := v.stages[i]; err == nil && more && v.wantsRewritten(s) {
				more, err = v.visitRewritten(ctx, s, yield)
			}
		}
		if err != nil {
			yield(Version{}, err)
		}
	}
}

// mayMatter reports whether a stage may have changed a wanted row.
func (v *versions) mayMatter(s *stage) bool {
	switch {
	case s.own.IsZero() || s.Holding() != nil:
		return false
	case !s.sameKeys:
		return !v.hidden // a hidden key means nothing where keys are encoded in another way
	}
	return v.row == nil || v.row.states[s.place].edit != nil
}

// wantsRewritten reports whether the question is also about rows that a stage's schema has altered.
func (v *versions) wantsRewritten(s *stage) bool {
	if s.drops() {
		return v.filter == nil && (!v.hidden || s.base().sameKeys)
	}
	return v.filter == nil && v.rewrites(s) && (!v.hidden || s.sameKeys && s.base().sameKeys)
}

func (v *versions) visit(ctx context.Context, i int, yield func(Version, error) bool) (more bool, err error) {
	s := v.stages[i]
	changes, err := v.changes(ctx, i)
	if err != nil {
		return false, err
	}
	branches := sync.OnceValues(func() ([]branch, error) { return v.branchesOf(ctx, s) })
	for c, err := range changes {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return false, err
		}
		if v.filter != nil && s.sameKeys && !v.filter(s.Commit, c) || v.repeats(s, c) || onlyMarks(c) {
			continue
		}
		version := Version{Commit: s.Commit, Key: bytes.Clone(c.Key)}
		if version.Old, err = v.rowBefore(s, c, branches); err != nil {
			return false, err
		}
		s.emptyNewColumns(version.Old)
		if version.New, err = v.present(s.era, c.Key, c.New); err != nil {
			return false, err
		}
		if v.wanted(version) && !yield(version, nil) {
			return false, nil
		}
	}
	return true, nil
}

// emptyNewColumns takes from a row, as a commit found it, the defaults of the columns that the commit itself added.
func (s *stage) emptyNewColumns(old []value.Value) {
	if len(s.parents) != 1 || s.base().layout == nil {
		return
	}
	for i := range old {
		if s.base().sources[i] < 0 && s.sources[i] >= 0 && !s.layout.InKey(s.sources[i]) {
			old[i] = value.Value{}
		}
	}
}

// changes returns what stage i itself did to the wanted rows, and perhaps to others.
func (v *versions) changes(ctx context.Context, i int) (tree.Changes, error) {
	s := v.stages[i]
	if v.row != nil && s.sameKeys {
		return v.row.change(ctx, i), nil
	}
	prefix := v.prefixIn(s.era)
	own := v.graph.Env.Trees.Open(s.own.Root)
	if !s.own.Whole {
		return editsUnder(prefix, own), nil
	}
	start, err := v.startOf(ctx, s)
	if v.filter != nil && start.Root().IsZero() {
		own = start
	}
	return diffUnder(prefix, start, own), err
}

// prefixIn returns how the keys of the wanted rows start in an era.
func (v *versions) prefixIn(e *era) []byte {
	if e.sameKeys && !v.hidden {
		return v.encodeKey(e, v.key)
	}
	return v.hiddenKey
}

// change yields what stage i, which has an edit, did to the row.
func (t *trace) change(ctx context.Context, i int) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		s, c := t.stages[i], *t.states[i].edit
		var err error
		if s.own.Whole {
			c.Old, err = t.inherited(ctx, s)
		}
		if err != nil || !s.own.Whole || !tree.SameValue(c.Old, c.New) {
			yield(c, err)
		}
	}
}

// onlyMarks reports whether a change gives a row another mark, and no more.
func onlyMarks(c tree.Change) bool {
	return !tree.SameValue(c.Old, c.New) && table.SameCells(c.Old, c.New)
}

// repeats reports whether a change is a merge's that tells nothing new.
func (v *versions) repeats(s *stage, c tree.Change) bool {
	if len(s.Parents) < 2 || s.own.Whole {
		delete(v.settled, string(c.Key))
		return false
	}
	if (s.IsLanders() || s.TurnsDown()) && tree.SameValue(c.Old, c.New) { // it only kept out what was held, or turned down
		return true
	}
	earlier, ok := v.settled[string(c.Key)]
	v.settled[string(c.Key)] = bytes.Clone(c.New)
	return ok && tree.SameValue(earlier, c.New) || c.Old == nil && c.New == nil
}

func (v *versions) wanted(version Version) bool {
	row := version.Row()
	for n, want := range v.key {
		if !row[v.Layout.KeyColumns[n]].Equal(want) {
			return false
		}
	}
	return true
}

// Row returns the row as the commit left it, or as it was if the commit deleted it.
func (v Version) Row() []value.Value {
	if v.New == nil {
		return v.Old
	}
	return v.New
}

// under yields the entries of a tree whose keys start with prefix, each as a Change's Key and New.
func under(prefix []byte, t tree.Tree) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		cursor := t.Cursor()
		for ok := cursor.Seek(prefix); ok && bytes.HasPrefix(cursor.Key(), prefix); ok = cursor.Next() {
			if !yield(tree.Change{Key: cursor.Key(), New: cursor.Value()}, nil) {
				return
			}
		}
		if cursor.Err() != nil {
			yield(tree.Change{}, cursor.Err())
		}
	}
}

func editsUnder(prefix []byte, edits tree.Tree) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for c, err := range under(prefix, edits) {
			if err == nil {
				c, err = history.DecodeEdit(c.Key, c.New)
			}
			if !yield(c, err) || err != nil {
				return
			}
		}
	}
}

// diffUnder is tree.Diff for the keys that start with prefix, though with a prefix the deleted rows come last.
func diffUnder(prefix []byte, from, to tree.Tree) tree.Changes {
	if len(prefix) == 0 {
		return tree.Diff(from, to)
	}
	return func(yield func(tree.Change, error) bool) {
		if yieldWritten(prefix, from, to, yield) {
			yieldDeleted(prefix, from, to, yield)
		}
	}
}

// yieldWritten yields the rows under a prefix that are new or changed, and reports whether to go on.
func yieldWritten(prefix []byte, from, to tree.Tree, yield func(tree.Change, error) bool) bool {
	for c, err := range under(prefix, to) {
		if err == nil {
			c.Old, _, err = from.Get(c.Key)
		}
		if err == nil && tree.SameValue(c.Old, c.New) {
			continue
		}
		if !yield(c, err) || err != nil {
			return false
		}
	}
	return true
}

func yieldDeleted(prefix []byte, from, to tree.Tree, yield func(tree.Change, error) bool) {
	for c, err := range under(prefix, from) {
		kept := false
		if err == nil {
			_, kept, err = to.Get(c.Key)
		}
		if kept {
			continue
		}
		if !yield(tree.Change{Key: c.Key, Old: c.New}, err) || err != nil {
			return
		}
	}
}
