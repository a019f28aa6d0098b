package moves

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// The merge by key is right for a moved row too, as long as the other side had nothing to do with either of its keys.
// Any other key that a row left or came to is tracked, together with all the keys that moves connect it with.

// A tracker holds the tracked keys of one table, and the rows under them.
type tracker struct {
	*Table
	merger *merger
	// links are the table's foreign keys, and referred those that refer to it.
	links, referred []*link
	// chains are the tracked keys. Those of one chain are connected by moves, and the first few chains have been read.
	chains [][]*slot
	read   int
	rows   []*row
	// ties are the trails of all of each side's moves, and uses what its commits did with keys, once they are needed.
	ties [3]*Trail
	uses [3]*keyUses
	// untraced has the keys that a side changed, if it is Untraced. They are one chain.
	untraced [3]map[string]bool
	// knots has each side's, by their keys.
	knots [3]knots
	// refills has the keys among which a side's refills may have moved rows. They are tracked together, but the trail holds among them.
	refills [3]knots
	// asked counts the keys whose uses were looked for one at a time.
	asked [3]int
	// suspects are those among them that the other side inserted.
	suspects []string
	// removed are the tracked rows that may have been typed in again.
	removed []*row
}

// A slot is what the three versions have under one key.
type slot struct {
	key []byte
	// chain is the position of its own among the table's.
	chain int
	cells [3][]byte
	// holders are the rows that those cells belong to.
	holders [3]*row
	// parted says that the two rows which the sides have added under the key are not taken for one. They are in a tangle.
	parted bool
}

// changesOf is Changes, with an error in the stream.
func (t *tracker) changesOf(side Side) tree.Changes {
	return rowops.Lazily(func() (tree.Changes, error) { return t.Changes(side) })
}

// deleted returns the digests of the keys that a side may have deleted since the base.
func (t *tracker) deleted(ctx context.Context, side Side) (map[uint32]bool, error) {
	if t.Layouts[side] == nil || t.Keyless() {
		return nil, nil
	}
	log, err := t.merger.Log(side)
	if err != nil {
		return nil, err
	}
	return log.deletedFrom(ctx, t.merger.Graph, t.Layout)
}

// usesBy returns what a side's commits did with the table's keys.
func (t *tracker) usesBy(ctx context.Context, side Side) (*keyUses, error) {
	if t.uses[side] != nil {
		return t.uses[side], nil
	}
	commits, err := t.merger.Commits(side, mayUse(history.Editing(history.RefTo(t.Layout))))
	if err == nil {
		t.uses[side], err = usesIn(ctx, t.merger.Graph, commits, t.Layout)
	}
	return t.uses[side], err
}

// reusedBy returns the keys that a side deleted and used again.
func (t *tracker) reusedBy(ctx context.Context, side Side) (map[string]bool, error) {
	if t.Untraced[side] {
		return t.untraced[side], nil
	}
	if deleted, err := t.deleted(ctx, side); len(deleted) == 0 {
		return nil, err
	}
	uses, err := t.usesBy(ctx, side)
	if err != nil {
		return nil, err
	}
	return uses.reused, nil
}

// listUntraced lists the keys that a side changed, if it is Untraced. It adds the other side's new rows that equal
// one of those in all but a hidden key.
func (t *tracker) listUntraced(side Side) error {
	if !t.Untraced[side] {
		return nil
	}
	t.untraced[side] = map[string]bool{}
	written := map[chunk.Hash]bool{}
	for c, err := range t.changesOf(side) {
		if err != nil {
			return err
		}
		t.untraced[side][string(c.Key)] = true
		if t.Keyless() && c.New != nil {
			written[chunk.Sum(c.New)] = true
		}
	}
	for c, err := range t.changesOf(side.Other()) {
		if err != nil || len(written) == 0 {
			return err
		}
		if c.Old == nil && written[chunk.Sum(c.New)] {
			t.untraced[side][string(c.Key)] = true
			t.suspects = append(t.suspects, string(c.Key))
		}
	}
	return nil
}

// mostAsked is how many keys are looked for one at a time, before all of a side's edits to the table are read.
const mostAsked = 8

// reuses reports whether a side deleted a key and used it again.
func (t *tracker) reuses(ctx context.Context, side Side, key []byte) (bool, error) {
	if t.Untraced[side] {
		return t.untraced[side][string(key)], nil
	}
	respelled := slices.ContainsFunc(t.Layouts[side], func(l *table.Layout) bool { return l.KeySpace() != t.KeySpace() })
	byItself := t.uses[side] == nil && t.asked[side] < mostAsked && !respelled
	if !byItself || !t.merger.IsLong[side] {
		if deleted, err := t.deleted(ctx, side); len(deleted) == 0 || !deleted[history.KeyDigest(key)] {
			return false, err
		}
	}
	if !byItself {
		reused, err := t.reusedBy(ctx, side)
		return reused[string(key)], err
	}
	t.asked[side]++
	commits, err := t.merger.Graph.FindEditingKeys(t.Layout, [][]byte{key}, func(f history.Filter) ([]*history.Commit, error) {
		return t.merger.Commits(side, mayUse(f))
	})
	if err != nil {
		return false, err
	}
	if deleted, err := LogOf(commits).deletedFrom(ctx, t.merger.Graph, t.Layout); !deleted[history.KeyDigest(key)] {
		return false, err
	}
	t.asked[side] += len(commits) // their edits are read whole, which is not worth doing again and again
	uses, err := usesIn(ctx, t.merger.Graph, commits, t.Layout)
	return err == nil && uses.reused[string(key)], err
}

// disturbs reports whether a side may have another row under a key than the base has, or that row under another key.
func (t *tracker) disturbs(ctx context.Context, side Side, key []byte) (bool, error) {
	if touched, err := t.trails[side].Touches(key); touched || t.isKnotted(side, key) || t.isRefilled(side, key) || err != nil {
		return err == nil, err
	}
	return t.reuses(ctx, side, key)
}

// trackIfDisturbed tracks a key if one of these sides disturbs it.
func (t *tracker) trackIfDisturbed(ctx context.Context, key []byte, sides ...Side) error {
	for _, side := range sides {
		disturbed, err := t.disturbs(ctx, side, key)
		if err != nil {
			return err
		}
		if disturbed {
			return t.track(key)
		}
	}
	return nil
}

// trackContested tracks the keys that one side disturbs and the other touched.
func (t *tracker) trackContested(ctx context.Context) error {
	keys := slices.Clip(t.Contested)
	for _, key := range slices.Sorted(maps.Keys(t.Misfits)) { // such a value may have been misread as the one that the row had
		keys = append(keys, []byte(key))
	}
	for _, key := range keys {
		if err := t.trackIfDisturbed(ctx, key, Ours, Theirs); err != nil {
			return err
		}
	}
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(t.Orphans)), slices.Sorted(maps.Keys(t.Twins)), t.suspects) {
		if err := t.track([]byte(key)); err != nil {
			return err
		}
	}
	for _, side := range bothSides {
		if err := t.trackLateRows(ctx, side); err != nil {
			return err
		}
	}
	if err := t.trackKnots(); err != nil || t.trails == [3]*Trail{} {
		return err
	}
	return cmp.Or(t.trackLostMoves(), t.trackHiddenMoves())
}

// trackLostMoves tracks the contested keys that any commit's moves touched. An answer that brought a row back may have left
// such a move off the trail.
func (t *tracker) trackLostMoves() error {
	if !t.Removals {
		return nil
	}
	if err := t.findTies(); err != nil {
		return err
	}
	for _, key := range t.Contested {
		tied, err := t.isTied(key)
		if tied {
			err = t.track(key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// trackLateRows is for a side that lacks a column whose values are drawn from the key. It tracks each key that the side
// disturbs, since a value stays with its row. A new row is tracked too: one that has left its key may have taken the value along.
func (t *tracker) trackLateRows(ctx context.Context, side Side) error {
	if !slices.ContainsFunc(t.Lacked[side], func(i int) bool { return t.Columns[i].DefaultsToUUID() }) {
		return nil
	}
	for c, err := range t.changesOf(side) {
		switch {
		case err != nil:
		case c.Old == nil && !t.Keyless():
			err = t.track(c.Key)
		case c.New != nil:
			err = t.trackIfDisturbed(ctx, c.Key, side)
		}
		if err != nil {
			return err
		}
	}
	for key, err := range t.trails[side].keys() { // rows that are alike show no change when they swap
		if err == nil {
			err = t.track(key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// trackHiddenMoves is for the moves that the cells don't show, as when a row takes the place of one just like it.
func (t *tracker) trackHiddenMoves() error {
	hidden := map[string]bool{}
	for key, err := range t.trails[Theirs].keys() {
		if err != nil {
			return err
		}
		hidden[string(key)] = true
	}
	for c, err := range t.changesOf(Theirs) {
		if err != nil {
			return err
		}
		delete(hidden, string(c.Key))
		touched, err := t.trails[Ours].Touches(c.Key)
		if touched {
			err = t.track(c.Key)
		}
		if err != nil {
			return err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(hidden)) {
		if err := t.trackHiddenMove([]byte(key)); err != nil {
			return err
		}
	}
	return nil
}

// trackHiddenMove tracks a key of their trail, unless their row only passed through it and ours has nothing to do with it.
func (t *tracker) trackHiddenMove(key []byte) error {
	origin, errTheirs := t.trails[Theirs].Came(key)
	touched, errOurs := t.trails[Ours].Touches(key)
	cells, err := t.Ours(key)
	if err := errors.Join(errTheirs, errOurs, err); err != nil || origin == nil && !touched && cells == nil {
		return err
	}
	return t.track(key)
}

// trackIfUsed tracks a key at which a row is to be put, unless nobody has had to do with it.
func (t *tracker) trackIfUsed(ctx context.Context, key []byte) error {
	if t.Tracks(key) {
		return nil
	}
	rows, err := t.merger.Merged.Table(t.Name)
	if err != nil {
		return err
	}
	merged, errMerged := rows.Get(key)
	ours, errOurs := t.Ours(key)
	moved, err := t.Moved(key)
	if err := errors.Join(errMerged, errOurs, err); err != nil {
		return err
	}
	if merged == nil && ours == nil && !moved && !t.IsContested(key) {
		if len(t.referred) == 0 {
			return nil
		}
		// Theirs may have given children to a row that ours deleted there.
		if deleted, err := t.deleted(ctx, Ours); !deleted[history.KeyDigest(key)] {
			return err
		}
	}
	return t.track(key)
}

// track tracks a key, and the chain of keys that any move since the base connects it with. A move that was turned
// down, or that led a row on after another had taken its place, counts too: a decision may have brought that row back.
func (t *tracker) track(start []byte) error {
	if t.Tracks(start) {
		return nil
	}
	if err := t.findTies(); err != nil {
		return err
	}
	var chain []*slot
	var chained [3]bool
	for keys := [][]byte{start}; len(keys) > 0; keys = keys[1:] {
		if keys[0] == nil || t.Tracks(keys[0]) {
			continue
		}
		at := &slot{key: bytes.Clone(keys[0]), chain: len(t.chains)}
		t.slots[string(at.key)] = at
		chain = append(chain, at)
		for _, side := range bothSides {
			next, err := t.ties[side].neighbours(at.key)
			if err != nil {
				return err
			}
			doubted, err := t.doubtedWith(side, at.key, &chained[side])
			if err != nil {
				return err
			}
			keys = append(keys, slices.Concat(next, t.knots[side].tiedTo(at.key), doubted)...)
		}
	}
	slices.SortFunc(chain, func(a, b *slot) int { return bytes.Compare(a.key, b.key) })
	t.chains = append(t.chains, chain)
	t.merger.grew = true
	return nil
}

// doubtedWith returns the keys that a side's refill or untraced rebuild ties to one. chained says that it has returned
// those of the rebuild. If they are too many for a tangle, the error is an UnmatchedError.
func (t *tracker) doubtedWith(side Side, key []byte, chained *bool) ([][]byte, error) {
	doubted := t.refills[side].tiedTo(key)
	if t.untraced[side][string(key)] && !*chained {
		*chained = true
		for other := range t.untraced[side] {
			doubted = append(doubted, []byte(other))
		}
	}
	if len(doubted) > mostDoubted && t.canClashWhole() {
		return nil, &UnmatchedError{t.Table}
	}
	return doubted, nil
}

func (t *tracker) findTies() error {
	if t.slots != nil {
		return nil
	}
	t.slots = map[string]*slot{}
	for _, side := range bothSides {
		all, err := t.merger.allMoves(side)
		if err != nil {
			return err
		}
		if t.ties[side], err = all.Trail(t.Layout, t.Layouts[side]...); err != nil {
			return err
		}
	}
	return nil
}

// readSlots finds the three versions of each key that is newly tracked.
func (t *tracker) readSlots() (err error) {
	unread := map[string]*slot{}
	for _, at := range slices.Concat(t.chains[t.read:]...) {
		if at.cells[Ours], err = t.Ours(at.key); err != nil {
			return err
		}
		if at.cells[Ours], err = t.shelve(at.key, at.cells[Ours]); err != nil {
			return err
		}
		at.cells[Base] = at.cells[Ours]
		at.cells[Theirs] = at.cells[Ours]
		unread[string(at.key)] = at
	}
	t.read = len(t.chains)
	for _, side := range [...]Side{Theirs, Ours} { // our changes tell what the base has where they changed nothing
		if err := t.readChanges(side, unread); err != nil {
			return err
		}
	}
	return nil
}

// readChanges reads a side's changes for as long as some of the slots are unread.
func (t *tracker) readChanges(side Side, unread map[string]*slot) error {
	if len(unread) == 0 {
		return nil
	}
	for c, err := range t.changesOf(side) {
		if err != nil {
			return err
		}
		if at := unread[string(c.Key)]; at != nil {
			was, errWas := t.shelve(c.Key, c.Old)
			now, errNow := t.shelve(c.Key, c.New)
			if err := errors.Join(errWas, errNow); err != nil {
				return err
			}
			at.cells[Base] = was
			at.cells[Theirs] = was
			at.cells[side] = now
			delete(unread, string(c.Key))
		}
		if len(unread) == 0 {
			break
		}
	}
	return nil
}
