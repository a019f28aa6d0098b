package play

import (
	"fmt"
	"slices"

	"tabletrail"
	"tabletrail/internal/lab/model"
)

// The entries are rows that people type from one sheet, so two people's rows and values are often equal. The model's rows
// and values all differ, and can't show that one person's work went with another's. Here each typing counts by itself:
//
//   - A row stays under its key until somebody who had that typing of it deletes it or gives it another key.
//   - A revert takes back its own commit's typing, and no other that is equal.
//
// A typing also ends if it is reverted or rejected, or if somebody who had it was shown a conflict row about its key.

// A typing is one event's entry of a row, or its correction of that row's mark.
type typing struct {
	event model.Events
	key   string
	// mark is empty for the row itself.
	mark string
}

func (t typing) isIn(got tables) bool {
	row := got.table(entries).where(model.Key, t.key)
	return row != nil && (t.mark == "" || row["mark"] == t.mark)
}

// firstEntries makes the table. Nobody changes the row 0, to which tallies may refer.
const firstEntries = "CREATE TABLE entries (id INTEGER PRIMARY KEY, mark TEXT); INSERT INTO entries VALUES (0, 'a'), (1, 'a');"

var entryVerbs = []string{"enter", "strike", "shift", "mark"}

// changeEntries commits a statement, and returns its event. That is 0 if it changed nothing.
func (l *laptop) changeEntries(format string, args ...any) model.Events {
	if !l.exec(fmt.Sprintf(format, args...)) || !l.save() {
		return 0
	}
	return l.record(nil)
}

func (l *laptop) enter(key string) bool {
	return l.noteTyping(typing{event: l.changeEntries("INSERT OR IGNORE INTO entries VALUES (%s, 'a');", key), key: key})
}

func (l *laptop) strike(key string) bool {
	if l.changeEntries("DELETE FROM entries WHERE id = %s;", key) == 0 {
		return false
	}
	l.endTypings(l.seen(l.head()), func(t typing) bool { return t.key == key })
	return true
}

func (l *laptop) shift(key string) bool {
	to := l.fresh("1")
	event := l.changeEntries("UPDATE entries SET id = %s WHERE id = %s;", to, key)
	if event != 0 {
		l.endTypings(l.seen(l.head()), func(t typing) bool { return t.key == key })
	}
	return l.noteTyping(typing{event: event, key: to})
}

// mark takes a key and a letter, as in "1b".
func (l *laptop) mark(word string) bool {
	if len(word) < 2 {
		return false
	}
	key, mark := word[:len(word)-1], word[len(word)-1:]
	event := l.changeEntries("UPDATE entries SET mark = '%s' WHERE id = %s;", mark, key)
	if event != 0 {
		l.endTypings(l.seen(l.head()), func(t typing) bool { return t.key == key && t.mark != "" })
	}
	return l.noteTyping(typing{event, key, mark})
}

func (w *world) noteTyping(t typing) bool {
	if t.event != 0 {
		w.typings = append(w.typings, t)
	}
	return t.event != 0
}

// endTypings demands no more of those that some events made, and that pass a test.
func (w *world) endTypings(events model.Events, ends func(typing) bool) {
	w.typings = slices.DeleteFunc(w.typings, func(t typing) bool { return t.event&events != 0 && ends(t) })
}

// noteShown is for a conflict row that a person has seen. One without a key is about all of its table.
func (d desk) noteShown(c tabletrail.Conflict) {
	seen := d.seen(d.head())
	for _, s := range d.sides {
		seen |= d.seen(s.head)
	}
	d.endTypings(seen, func(t typing) bool { return c.Table == entries && (len(c.Key) == 0 || showsKey(c, t.key)) })
}

func showsKey(c tabletrail.Conflict, key string) bool {
	keys := texts(c.Key)
	if c.Column == model.Key {
		keys = append(keys, texts(c.Sides[:])...)
	}
	for _, cell := range shownCell.FindAllStringSubmatch(fmt.Sprint(texts(c.Sides[:])), -1) {
		keys = append(keys, cell[2])
	}
	return slices.Contains(keys, key)
}

// landedTypings returns those that a copy has, and that don't wait.
func (w *world) landedTypings(at model.Viewpoint) []typing {
	landed := at.Seen &^ waitingIn(at)
	return slices.DeleteFunc(slices.Clone(w.typings), func(t typing) bool { return t.event&landed == 0 })
}

func (w *world) checkEntries(at model.Viewpoint, got tables, where string) {
	for _, t := range w.landedTypings(at) {
		if t.mark == "" && !t.isIn(got) {
			w.fail(unborn, "%s: entry %s is gone, and nobody who removed it had all its typings", where, t.key)
		}
	}
}

// checkRevertedEntries is for a revert, which has turned some tables into others.
func (w *world) checkRevertedEntries(at model.Viewpoint, before, after tables) {
	for _, t := range w.landedTypings(at) {
		if t.isIn(before) && !t.isIn(after) {
			w.fail(overreach, "the revert took back entry %s%s, which another commit had typed too", t.key, t.mark)
		}
	}
}
