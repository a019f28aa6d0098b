package promises

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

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
	var kept []string
	for _, l := range staff {
		kept = append(kept, l.photosHere()...)
		upshot.Before = append(upshot.Before, l.exitOf("sync"))
	}
	staff[0].exitOf("remote", "recover")
	for _, l := range staff {
		upshot.After = append(upshot.After, l.exitOf("sync"))
	}
	last := r.newReader("restored", staff[0])
	upshot.After = append(upshot.After, last.exitOf("clone", remoteURL, last.machine.Dir))
	upshot.Damage = last.avoidableDamage(kept)
	last.look()
	last.view("")
	upshot.Main = last.head
	r.note(func(rec *judge.Record) { rec.Restored = &upshot })
}

// lostPhoto matches what verify says of a file that a restored host lacks.
var lostPhoto = regexp.MustCompile(`\(([0-9a-f]{12})\) was saved, but origin has lost it`)

// avoidableDamage verifies the host, and returns all that this finds but the loss of photos that no laptop had kept.
func (l *laptop) avoidableDamage(kept []string) (damage []string) {
	p := l.online("verify", "--remote")
	var report struct{ Damage []string }
	if err := json.Unmarshal(l.execute(p), &report); err != nil || (p.Exit == judge.Done) != (len(report.Damage) == 0) {
		return []string{fmt.Sprintf("%v: %s", p.Call, p.Stderr)}
	}
	return slices.DeleteFunc(report.Damage, func(text string) bool {
		lost := lostPhoto.FindStringSubmatch(text)
		return lost != nil && !slices.ContainsFunc(kept, func(sum string) bool { return strings.HasPrefix(sum, lost[1]) })
	})
}

// photosHere returns the hashes of the photos that the laptop itself has.
func (l *laptop) photosHere() (sums []string) {
	if !l.plays(Photos) {
		return nil
	}
	var report struct {
		Files []struct {
			SHA256 string
			Here   bool
		}
	}
	l.ask(&report, "files", "list", judge.Samples)
	for _, f := range report.Files {
		if f.Here {
			sums = append(sums, f.SHA256)
		}
	}
	return sums
}

// exitOf runs a command that uses the host, leaves it out of the record, and returns its exit code.
func (l *laptop) exitOf(args ...string) int { return l.exitOfPlan(l.online(args...)) }

func (l *laptop) exitOfPlan(p *plan) int {
	l.execute(p)
	return p.Exit
}
