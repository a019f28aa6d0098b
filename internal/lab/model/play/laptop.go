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
	"tabletrail/internal/lab/proc"
)

// A laptop is one person's copy.
type laptop struct {
	*world
	who string
	db  *tabletrail.DB
	// old is set until the laptop is upgraded.
	old *proc.Laptop
	// takesWays is set by settleOrStop.
	takesWays bool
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
	"unmerge": (*laptop).unmerge,      // unmerge NUMBER: a revert of a merge
	"restore": (*laptop).restore,      // restore NUMBER [TABLE]
	"undo":    (*laptop).undo,         // undo [EDITS]: the last commit is made again, with these
	"twice":   (*laptop).twice,        // twice EDITS: a copy of the folder commits and syncs them too
	"watch":   (*laptop).watch,        // watch EDITS: a sync brings others' work before they are committed
	"reload":  (*laptop).reload,       // reload TABLE: a query fills it again with corrected rows, in two commits
	"upgrade": (*laptop).upgradeNow,   // upgrade: from the story's older release
	"tally":   (*laptop).addToTally,   // tally KEY
	"enter":   (*laptop).enter,        // enter KEY: an entry, just as anybody else types it
	"strike":  (*laptop).strike,       // strike KEY: it is deleted
	"shift":   (*laptop).shift,        // shift KEY: it gets an unused key
	"mark":    (*laptop).mark,         // mark KEY and LETTER: its one cell gets that letter
	"export":  (*laptop).export,       // export [csv]: all tables, or the sites, to a file that everyone uses from now on
	"keep":    (*laptop).keepFile,     // keep: a copy of that file for oneself
	"file":    (*laptop).editFile,     // file EDITS
	"import":  (*laptop).importFile,   // import [EDITS]: these are committed along with it
}

// offlineVerbs need no host.
var offlineVerbs = []string{
	"merge", "revert", "unmerge", "restore", "undo", "reload", "tally", "enter", "strike", "shift", "mark",
	"export", "keep", "file", "import",
}

// act returns the copy for one command, which may change its state.
func (l *laptop) act() *tabletrail.DB {
	delete(l.states, l.db)
	return l.db
}

func (l *laptop) state() *tabletrail.State {
	if l.states[l.db] == nil {
		l.states[l.db] = must.Get(l.db.State())
	}
	return l.states[l.db]
}

func (l *laptop) head() tabletrail.Hash {
	state := l.state()
	return state.Branches()[state.Branch()]
}

func (l *laptop) working() tables { return readTables(l.ctx, l.state().Working(), l.referred) }

// run makes edits to tables, passing over those that can't be made. It returns the tables then.
func (l *laptop) run(edits string, now tables) tables {
	first := now
	for edit := range strings.SplitSeq(edits, ",") {
		sql := l.sql(edit, now, l.tablesAt(l.head()))
		if sql != "" && l.exec(sql) {
			was := now
			now = l.working()
			verb := strings.Fields(edit)[0]
			l.trace(verb, was, now)
			if slices.Contains(copyingVerbs, verb) {
				l.noteCopiedAtOnce(first, was, now)
				was = tables{}
			}
			l.noteMade(was, now)
		}
	}
	l.noteAddedAgain(first)
	return now
}

// exec runs some statements as one transaction, and reports whether they were taken.
func (l *laptop) exec(sql string) bool {
	l.say("%s", sql)
	sql = "BEGIN; PRAGMA defer_foreign_keys = ON;" + sql + "COMMIT"
	if l.old != nil {
		return !l.refusedTo("edit", l.runOld("sql", sql))
	}
	_, err := l.act().Exec(l.ctx, sql)
	return !l.refusedTo("edit", err)
}

func (l *laptop) edit(edits string) bool {
	before := l.tablesAt(l.head())
	after := l.run(edits, before)
	traces := l.tracesLeft(edits, before, after)
	if !l.commit(before, after) {
		if len(traces.Recounted) > 0 {
			l.fail(string(model.Lost), "there is nothing to commit, though %v was added", traces.Recounted)
		}
		return false
	}
	l.model.Trace(traces)
	return true
}

// commit commits the working set, if it has changed, as an event that turned some tables into others.
func (l *laptop) commit(before, after tables) bool {
	if !l.save() {
		return false
	}
	if l.old != nil {
		l.joinByKey(before, after) // an older release knew a row by its key
	}
	for _, parent := range after.unwritten(before) {
		l.model.Unwritten(parent)
	}
	l.record(model.Changes(before.Version, after.Version))
	l.noteBirths(l.tablesAt(l.head()))
	l.checkIDs(l.tablesAt(l.head()), "on the laptop")
	return true
}

// save commits, and reports whether there was anything to commit.
func (l *laptop) save() bool {
	if l.old != nil {
		return l.saveOld()
	}
	_, err := l.act().Commit(l.ctx, l.fresh("commit "))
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
	l.commit(before, after)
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
