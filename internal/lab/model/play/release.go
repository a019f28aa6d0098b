package play

import (
	"errors"
	"maps"
	"os"
	"slices"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/proc"
)

// A story may start with an older release, whose commits have no marks. People edit and sync with that program until
// somebody does anything else. From then on each laptop is upgraded at its first step that is no edit.
//
// Meanwhile a laptop's db is a copy of its folder, which is only read.

// exitHeld is the exit code of a sync whose work is held.
const exitHeld = 3

// startOld makes a person's folder with the command init or clone.
func (w *world) startOld(who string, command ...string) *laptop {
	old := &proc.Laptop{Name: who, Program: w.story.Release, Dir: w.path(who), Cores: 1, Env: []string{"TABLETRAIL_AUTHOR=" + author(who)}}
	exit := must.Get(old.Run(w.ctx, proc.Command{Args: append(command, old.Dir), Outside: true}))
	if exit.Code != 0 {
		w.fail(broken, "%s", exit.Stderr)
	}
	l := &laptop{world: w, who: who, old: old}
	l.lookAtOld()
	return l
}

func (w *world) foundOld() *laptop {
	office := w.startOld(people[0], "init")
	must.Do(office.runOld("sql", w.firstTables()))
	rules := w.rules()
	for _, name := range slices.Sorted(maps.Keys(rules)) {
		must.Do(office.runOld("rule", name, rules[name]))
	}
	must.Do(office.runOld("remote", "add", home, w.path(host)))
	return office
}

// runOld returns an error if the command fails, but not if its work is held.
func (l *laptop) runOld(args ...string) error {
	exit := must.Get(l.old.Run(l.ctx, proc.Command{Args: args}))
	if exit.Code != 0 && exit.Code != exitHeld {
		return errors.New(exit.Stderr)
	}
	l.lookAtOld()
	return nil
}

func (l *laptop) lookAtOld() {
	dir := must.Get(os.MkdirTemp(l.dir, "look-"))
	must.Do(os.CopyFS(dir, os.DirFS(l.old.Dir)))
	l.db = l.open(l.who, must.Get(tabletrail.Open(dir))).db
}

func (l *laptop) saveOld() bool {
	if l.state().Clean() {
		return false
	}
	must.Do(l.runOld("commit", "-m", l.fresh("commit ")))
	return true
}

func (l *laptop) syncOld() {
	must.Do(l.runOld("sync"))
	l.say("%s syncs with the older release", l.who)
}

// upgrade has a curator go first, if the survey has any.
func (l *laptop) upgrade() {
	if l.old == nil {
		return
	}
	l.say("%s upgrades", l.who)
	l.db = l.open(l.who, must.Get(tabletrail.Open(l.old.Dir))).db
	l.old = nil
	isFirst := !l.upgraded
	l.upgraded = true
	office := l.laptops[people[0]]
	if isFirst && l.story.hasRules() {
		office.upgrade()
		office.sync("")
	}
}

// upgradeNow has nothing left to do, since any step but an edit or a sync begins with that.
func (l *laptop) upgradeNow(string) bool { return l.story.Release != "" }
