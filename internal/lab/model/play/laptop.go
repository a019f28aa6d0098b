package play

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/model"
)

// A laptop is one person's copy.
type laptop struct {
	*world
	who string
	db  *tabletrail.DB
}

// verbs are what people can do besides edit. Each reports whether it did anything. A number counts from the newest commit,
// or from the first review branch.
var verbs = map[string]func(*laptop, string) bool{
	"sync":    (*laptop).sync,         // sync [stick]
	"close":   (*laptop).closeLid,     // close: a sync of whose outcome the laptop hears nothing
	"pull":    (*laptop).pull,         // pull [main, lab or stick]
	"merge":   (*laptop).merge,        // merge PERSON
	"switch":  (*laptop).switchBranch, // switch: between the shared branches main and lab
	"review":  (*laptop).review,       // review [NUMBER]
	"accept":  (*laptop).accept,       // accept [NUMBER]
	"reject":  (*laptop).reject,       // reject NUMBER
	"revert":  (*laptop).revert,       // revert NUMBER
	"restore": (*laptop).restore,      // restore NUMBER [TABLE]
	"undo":    (*laptop).undo,         // undo [EDITS]: the last commit is made again, with these
	"twice":   (*laptop).twice,        // twice EDITS: a copy of the folder commits and syncs them too
	"tally":   (*laptop).addToTally,   // tally KEY
	"export":  (*laptop).export,       // export: all tables to a file that everyone uses from now on
	"keep":    (*laptop).keepFile,     // keep: a copy of that file for oneself
	"file":    (*laptop).editFile,     // file EDITS
	"import":  (*laptop).importFile,   // import [EDITS]: these are committed along with it
}

// offlineVerbs need no host.
var offlineVerbs = []string{"merge", "revert", "restore", "undo", "tally", "export", "keep", "file", "import"}

func (l *laptop) state() *tabletrail.State { return must.Get(l.db.State()) }

func (l *laptop) head() tabletrail.Hash {
	state := l.state()
	return state.Branches()[state.Branch()]
}

func (l *laptop) working() tables { return readTables(l.ctx, l.state().Working(), l.referred) }

// run makes edits to tables, passing over those that can't be made. It returns the tables then.
func (l *laptop) run(edits string, now tables) tables {
	first := now
	for edit := range strings.SplitSeq(edits, ",") {
		sql := l.sql(edit, now, false)
		if sql == "" {
			continue
		}
		l.say("%s", sql)
		if _, err := l.db.Exec(l.ctx, "BEGIN; PRAGMA defer_foreign_keys = ON;"+sql+"COMMIT"); !l.refused(err) {
			now = l.working()
			l.joinReplaced(first, now)
		}
	}
	return now
}

func (l *laptop) edit(edits string) bool {
	before := l.tablesAt(l.head())
	return l.commitEdits(before, l.run(edits, before))
}

func (l *laptop) commitEdits(before, after tables) bool {
	l.joinReplaced(before, after)
	return l.commit(before, after)
}

// joinReplaced follows the rule that a row which is deleted and inserted again, under one key and at once, is the same row.
func (w *world) joinReplaced(before, after tables) {
	for first, t := range after.byStem {
		old := before.table(first)
		for _, row := range t.rows {
			for _, was := range old.rows {
				gone := t.where(model.Name, was[model.Name]) == nil && old.where(model.Name, row[model.Name]) == nil
				if gone && len(t.key) > 0 && t.keyOf(was) == t.keyOf(row) {
					w.model.Join(was[model.Name], row[model.Name])
				}
			}
		}
	}
}

// commit commits the working set, if it has changed, as an event that turned some tables into others.
func (l *laptop) commit(before, after tables) bool {
	if !l.save() {
		return false
	}
	l.record(model.Changes(before.Version, after.Version))
	l.versions[l.head()] = after
	return true
}

// save commits, and reports whether there was anything to commit.
func (l *laptop) save() bool {
	_, err := l.db.Commit(l.ctx, l.fresh("commit "))
	if errors.Is(err, tabletrail.ErrNothingToCommit) {
		return false
	}
	must.Do(err)
	return true
}

// record makes an event of the commit that was just made.
func (l *laptop) record(says map[model.Fact]bool) model.Events {
	head := l.head()
	l.events[head] = l.model.Record(model.Edit, l.viewpoint(head), says)
	l.plain = append(l.plain, head)
	return l.events[head]
}

// nth returns the item that a word numbers, counting from 1 and round again.
func nth[T any](items []T, word string) T {
	n, _ := strconv.Atoi(word)
	return items[(max(n, 1)-1)%len(items)]
}

// newestFirst returns the plain commits that pass a test.
func (l *laptop) newestFirst(passes func(tabletrail.Hash) bool) (commits []tabletrail.Hash) {
	for _, c := range slices.Backward(l.plain) {
		if passes(c) {
			commits = append(commits, c)
		}
	}
	return commits
}

func (l *laptop) parent(commit tabletrail.Hash) tabletrail.Hash {
	for c, err := range l.state().Log(l.ctx, commit.String()) {
		return must.Get(c, err).Parents[0]
	}
	return ""
}

// revert is a merge with someone who undid the commit just after it was made.
func (l *laptop) revert(number string) bool {
	was := l.head()
	commits := l.newestFirst(func(c tabletrail.Hash) bool { return c != l.plain[0] && l.ancestry(was)[c] })
	if len(commits) == 0 {
		return false
	}
	target := nth(commits, number)
	theirs := l.tablesAt(l.parent(target))
	undoing := model.Changes(l.tablesAt(target).Version, theirs.Version)
	for f := range undoing {
		if f.Column == model.Count && !undoing[f] && slices.Contains(l.subtracted, f.Value) {
			return false
		}
	}
	l.say("undoing %v", undoing)
	if _, err := l.db.Revert(l.ctx, target.String(), 0); l.refused(err) {
		return false
	}
	l.forgetTallies(l.events[target])
	answers := l.answerAll(l.tablesAt(was), side{tables: theirs})
	got := l.working()
	l.save()
	says := model.Changes(l.tablesAt(was).Version, got.Version)
	// What waits is not in the tables, so its undoing need not show there.
	for f, truth := range undoing {
		switch {
		case l.model.PutBack(l.viewpoint(was), f.Row)&l.events[target] == 0:
		case l.model.Has(got.Version, f) == truth:
			says[f] = truth
		default:
			delete(undoing, f)
		}
	}
	l.judgeSupposed(l.seen(target), undoing, got, answers)
	if l.head() != was {
		l.record(says)
		l.checkHead()
	}
	return l.head() != was
}

// judgeSupposed judges the tables as a merge of this laptop's with an event that is in no commit.
func (l *laptop) judgeSupposed(past model.Events, says map[model.Fact]bool, got tables, answers []model.Answer) {
	at := l.viewpoint(l.head())
	at.Seen |= l.model.Record(model.Edit, model.Viewpoint{Seen: past}, says)
	_, faults := l.model.Decide(at, got.Version, got.Version, answers)
	l.model.Forget()
	l.model.Forget()
	l.require(faults, "on the laptop", got)
}

// restore copies from any commit that this laptop has, also one that it has not merged.
func (l *laptop) restore(args string) bool {
	state, head := l.state(), l.head()
	commits := l.newestFirst(func(c tabletrail.Hash) bool {
		_, err := state.At(l.ctx, c.String())
		return c != head && err == nil
	})
	if len(commits) == 0 {
		return false
	}
	words := append(strings.Fields(args), "")
	before := l.tablesAt(head)
	var names []string
	if name := before.table(words[min(1, len(words)-1)]).name; name != "" {
		names = append(names, name)
	}
	if l.refused(l.db.Restore(l.ctx, nth(commits, words[0]).String(), names...)) {
		return false
	}
	after := l.working()
	l.say("the tables are now:\n%s", after)
	l.forgetTallies(^model.Events(0))
	return l.commit(before, after)
}

func (l *laptop) undo(edits string) bool {
	old := l.head()
	if slices.Index(l.plain, old) < 1 || l.exported()&l.events[old] != 0 {
		return false
	}
	if _, err := l.db.Undo(l.ctx, tabletrail.UndoOptions{}); l.refused(err) {
		return false
	}
	l.forgetTallies(l.events[old])
	undone := l.events[old]
	delete(l.events, old)
	l.plain = slices.DeleteFunc(l.plain, func(c tabletrail.Hash) bool { return c == old })
	if l.commitEdits(l.tablesAt(l.head()), l.run(edits, l.working())) {
		l.recommit(undone, l.events[l.head()])
	}
	return true
}

// copy returns a second laptop, with a copy of this one's folder.
func (l *laptop) copy() *laptop {
	dir := l.path(l.fresh("copy"))
	must.Do(os.CopyFS(dir, os.DirFS(l.db.Dir())))
	return l.open(l.who, must.Get(tabletrail.Open(dir)))
}

func (l *laptop) twice(edits string) bool {
	before := l.tablesAt(l.head())
	after := l.run(edits, before)
	if l.state().Clean() {
		return false
	}
	backup := l.copy()
	l.commitEdits(before, after)
	l.sync("")
	l.db = backup.db
	return l.commit(before, after)
}

// conflictRows returns those of the open merge in a fixed order, without what names the source.
func (l *laptop) conflictRows() []string {
	rows := map[string]bool{}
	for _, c := range l.conflicts() {
		rows[fmt.Sprint(c.Table, c.RowKey, c.Column, c.Kind, c.Sides)] = true
	}
	return slices.Sorted(maps.Keys(rows))
}
