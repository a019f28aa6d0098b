package promises

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/judge/ledger"
	"tabletrail/internal/lab/proc"
)

// spareInvitations is how many lost laptops can be replaced by new members. After that, their owners clone again.
const spareInvitations = 30

func address(person string) string { return person + "@example.invalid" }

func (r *run) invitation(person string) string {
	return filepath.Join(r.Dir, "invitations", address(person)+".invitation")
}

// logIn puts a laptop that has no database yet in a user's home folder, and gives it a person's name.
func (l *laptop) logIn(login, person string) {
	l.login, l.person = login, person
	l.note(func(r *judge.Record) { r.People[l.machine.Name] = person })
	home := filepath.Join(l.Dir, "homes", login)
	l.must(os.MkdirAll(home, 0o777))
	l.machine.Dir = filepath.Join(home, l.machine.Name)
	l.machine.Env = append(l.machine.Env, fmt.Sprintf("TABLETRAIL_AUTHOR=%s <%s>", person, address(person)))
}

// inviteAll invites all the staff but the impostor, who takes the name of a curator or of a field worker.
func (l *laptop) inviteAll(staff []*laptop) {
	var people []string
	for _, member := range staff {
		if member.role == impostor {
			victims := slices.Concat(withRole(staff, curator)[:1], withRole(staff, field)[:1])
			member.logIn(member.login, victims[l.rng.IntN(2)].person)
			member.shutOut.Store(true)
			continue
		}
		member.invited = true
		people = append(people, member.person)
	}
	l.spares = make(chan string, spareInvitations)
	for i := range spareInvitations {
		people = append(people, fmt.Sprint("newcomer", i))
		l.spares <- people[len(people)-1]
	}
	close(l.spares)
	lines := []string{"name,email"}
	for _, person := range people {
		lines = append(lines, person+","+address(person))
	}
	list := filepath.Join(l.Dir, "staff.csv")
	l.must(os.WriteFile(list, []byte(strings.Join(lines, "\n")), 0o666))
	l.ask(nil, "invite", "--list", list, filepath.Dir(l.invitation("")), "--no-key", "--endpoint", l.machine.Endpoint)
	for _, person := range people {
		l.must(proc.SetEndpoint(l.invitation(person), ""))
	}
	l.look()
}

// enrol is the sync with which a curator who has just joined is admitted.
func (l *laptop) enrol() {
	p := l.planSync()
	p.Branch = judge.Main
	l.call(p)
}

// takeOver has a newcomer take a lost laptop's place.
func (l *laptop) takeOver(lost *laptop) {
	person, isNew := <-l.spares
	if isNew {
		l.logIn(l.login, person)
	} else {
		l.logIn(lost.login, lost.person)
	}
	l.invited = isNew || lost.invited
}

// forge is one round of the impostor's or the leaver's. The leaver's work is honest until she is revoked, and she keeps a
// commit back while that happens.
func (l *laptop) forge() {
	if l.Encrypted && l.hasLanded.Load() {
		if l.shutOut.Load() {
			l.tryToRead()
		}
		l.idle(2 * time.Second)
		return
	}
	d := &draft{Work: l.newWork()}
	d.Writes = map[ledger.Place]ledger.Write{{Table: judge.Samples, Row: d.Name}: {Value: present}}
	d.Rows, d.Sum = 1, l.rng.Int64N(1<<36)
	l.ask(nil, "sql", fmt.Sprintf("INSERT INTO samples (work, weight) VALUES ('%s', %d)", d.Name, d.Sum))
	l.commit(d.Work)
	for l.hasLanded.Load() && !l.shutOut.Load() {
		l.sleep(100 * time.Millisecond)
	}
	if l.shutOut.Load() {
		l.note(func(*judge.Record) { d.Forged = true })
		l.sync()
	} else {
		l.eventually("the leaver's first sync", func() bool {
			c := l.sync()
			return c.Exit == judge.Done && c.Report.UpToDate
		})
		l.hasLanded.Store(true)
	}
	l.view("")
	l.idle(6 * time.Second)
}

// revoke shuts the leaver out, once work of hers has landed.
func (l *laptop) revoke(member *laptop) {
	for !l.hasLanded.Load() {
		l.sleep(100 * time.Millisecond)
	}
	l.sleep(time.Second)
	l.eventually("revoking a member", func() bool {
		if !l.sync().Report.UpToDate {
			return false
		}
		const revoked = "SELECT state FROM trail_members WHERE state = 'revoked'"
		if len(query[struct{}](l, revoked, "--at", "origin/main")) > 0 {
			return !l.Encrypted || l.sync().Report.UpToDate // which fails unless the host has its new key
		}
		l.exitOf("members", "revoke", address(member.person))
		l.look()
		return false
	})
	l.fault("member revoked")
	member.shutOut.Store(true)
}

// isForged reports whether a review branch has work that must never land.
func (l *laptop) isForged(branch string) (forged bool) {
	name := l.commitAt(l.branches.Remote[branch]).WorkName()
	l.note(func(r *judge.Record) {
		forged = slices.ContainsFunc(r.Works, func(w *judge.Work) bool { return w.Name == name && w.Forged })
	})
	return forged
}

// noteWarnings records what the laptop warns of, which must be nothing.
func (l *laptop) noteWarnings() {
	warnings := []string{}
	for _, w := range l.status().Warnings {
		warnings = append(warnings, string(w))
	}
	l.note(func(r *judge.Record) { r.Warnings[l.machine.Name] = warnings })
}
