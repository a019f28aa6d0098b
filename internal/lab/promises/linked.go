package promises

import (
	"fmt"
	"slices"
	"time"

	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/judge/ledger"
)

// link gives a mapper her file.
func (l *laptop) link() {
	l.linked = &linkedFile{run: l.run, LinkedFile: &judge.LinkedFile{Laptop: l.machine.Name}, dir: l.machine.Dir, commitTook: time.Second}
	l.ask(nil, "link", l.linked.name())
	l.linked.read = l.linked.contents().Values
	l.note(func(r *judge.Record) { r.Linked = append(r.Linked, l.linked.LinkedFile) })
}

// mapDay is one round of a mapper's, who edits only her linked file. A commit or a sync takes the edits in.
func (l *laptop) mapDay() {
	reloaded := l.chance(0.3)
	if reloaded {
		l.ask(nil, "link", l.linked.name(), "--reloaded")
		l.linked.read = l.linked.contents().Values
	}
	d := l.editFile()
	if l.chance(0.5) {
		l.syncFile(d)
	}
	l.commitFile(d, reloaded)
	if l.chance(0.7) {
		l.syncFile(d)
	}
	l.view("")
	l.idle(time.Second)
}

// editFile writes as a script would that read its values at the last edit, so a refresh may have replaced them since.
func (l *laptop) editFile() *draft {
	d := l.newDraft()
	d.insertSamples(1+l.rng.Int64N(300), 8, l.rng)
	row := 1 + l.rng.IntN(cells)
	switch {
	case l.chance(0.3):
	case l.plays(Typed) && l.chance(0.3):
		d.replace(row, "n", ledger.Write{Kind: ledger.Types, Value: l.typedCount()})
	default:
		d.replace(row, "v", ledger.Write{Value: d.Name})
	}
	d.saw(l.linked.read[d.replaces])
	l.linked.write(d)
	l.linked.read = l.linked.contents().Values
	return d
}

// syncFile syncs, and records that as a sync of the commit which it has made of the file's edits, if any.
func (l *laptop) syncFile(d *draft) {
	p := l.planSync()
	if m := l.draw(0.25, l.linked.commitTook, killed); m.kind != "" {
		p.mishap = m
	}
	p.onceMerged = l.draw(0.4, l.linked.commitTook, killed)
	p.Before = l.head
	l.execute(p)
	l.look()
	if d.Commit == "" && l.findCommit(d.Work) {
		p.Sent = d.Commit
		if slices.Contains(l.commitAt(d.Commit).Parents, p.Before) {
			p.Before = d.Commit
		}
	}
	clashes := len(l.status().Merging) > 0
	if clashes && p.Exit == judge.Conflict && p.Report.Outcome != judge.InReview {
		p.Exit = judge.Done // as far as the other work goes
	}
	l.file(p.Call)
	if p.Exit < 0 || d.Commit == "" {
		return
	}
	if p.leftFileBehind && p.RanOutOfTime() {
		l.ask(nil, "link", l.linked.name())
	}
	l.viewFile()
}

// commitFile commits until the edits are in, or the program finds none. The judge then misses them.
func (l *laptop) commitFile(d *draft, reloaded bool) {
	for d.Commit == "" {
		p := l.local("commit", "-m", d.Name)
		p.mishap = l.draw(0.6, 2*l.linked.commitTook, killed)
		c := l.call(p)
		l.findCommit(d.Work)
		switch {
		case c.Exit == judge.Killed:
		case c.Exit == judge.Conflict && reloaded:
			l.must(fmt.Errorf("%v clashes, though its file had just been reloaded", c))
		case c.Exit == judge.Conflict:
			l.answerFile(d)
		default:
			l.linked.commitTook = c.End - c.Start
			l.viewFile()
			return
		}
	}
}

// findCommit gives a work of the file's its commit, and reports whether it has one. A sync words the message itself.
func (l *laptop) findCommit(w *judge.Work) bool {
	l.note(func(r *judge.Record) {
		for hash, c := range r.Commits {
			isAboutFile := c.Message == w.Name || c.Message == judge.EditsIn+l.linked.name()
			if isAboutFile && !slices.ContainsFunc(r.Works, func(other *judge.Work) bool { return other.Commit == hash }) {
				w.Commit = hash
			}
		}
	})
	return w.Commit != ""
}

// answerFile settles the one conflict row that a draft can cause. Its author has then seen the laptop's value.
func (l *laptop) answerFile(d *draft) {
	open := l.questions()
	if len(open) != 1 || open[0].place() != d.replaces {
		l.must(fmt.Errorf("%s's file has replaced %v, but its conflict rows are %+v", l.machine.Name, d.replaces, open))
	}
	take := []ledger.Take{ledger.Ours, ledger.Theirs}[l.rng.IntN(2)]
	l.fault("answer to a file: " + string(take))
	d.saw(l.contents("--at", l.head).Values[d.replaces])
	if take == ledger.Ours {
		delete(d.Writes, d.replaces)
	}
	l.ask(nil, "resolve", "--"+string(take))
}

// viewFile records what the file shows, which must be the laptop's head.
func (l *laptop) viewFile() {
	v := judge.View{Laptop: l.linked.name(), Commit: l.head, Hash: l.hash(), Contents: l.linked.contents()}
	l.note(func(r *judge.Record) { r.Views = append(r.Views, v) })
}

// compareFile records all the rows of the file and of the tables, once nobody is at work.
func (l *laptop) compareFile() {
	l.viewFile()
	l.linked.InFile = digest(queryFile[line](l.linked, allRows))
	l.linked.InTables = digest(query[line](l, allRows))
}
