package promises

import (
	"os"

	"tabletrail/internal/lab/judge"
)

// backUp copies the folder of the home's lone node, which must be down. Only the first copy is kept.
func (h *host) backUp() {
	if h == h.host && len(h.Nodes) == 1 && h.backup == "" {
		h.backup = h.Nodes[0].Dir + "-backup"
		h.must(os.CopyFS(h.backup, os.DirFS(h.Nodes[0].Dir)))
	}
}

// restore puts the backup in the host's place, which loses acknowledged work, and recovers as the manual says.
// Its calls belong to another history than the storm's, so only their upshot is recorded.
func (r *run) restore(staff []*laptop) {
	n := r.host.Nodes[0]
	r.fault("host restored from a backup")
	n.Kill()
	r.must(os.RemoveAll(n.Dir))
	r.must(os.Rename(r.host.backup, n.Dir))
	r.must(n.Start())
	r.host.awaitWhole()

	var upshot judge.Restored
	for _, l := range staff {
		upshot.Before = append(upshot.Before, l.exitOf("sync"))
	}
	staff[0].exitOf("remote", "recover")
	for _, l := range staff {
		upshot.After = append(upshot.After, l.exitOf("sync"))
	}
	last := r.newLaptop("restored")
	upshot.After = append(upshot.After, last.exitOf("clone", remoteURL, last.machine.Dir))
	upshot.After = append(upshot.After, last.exitOf("verify", "--remote"))
	last.look()
	last.view("")
	upshot.Main = last.head
	r.note(func(rec *judge.Record) { rec.Restored = &upshot })
}

// exitOf runs a command that uses the host, leaves it out of the record, and returns its exit code.
func (l *laptop) exitOf(args ...string) int { return l.exitOfPlan(l.online(args...)) }

// exitOfLocal is exitOf for a command that needs no host.
func (l *laptop) exitOfLocal(args ...string) int { return l.exitOfPlan(l.local(args...)) }

func (l *laptop) exitOfPlan(p *plan) int {
	l.execute(p)
	return p.Exit
}
