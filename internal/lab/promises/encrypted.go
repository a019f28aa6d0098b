package promises

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail/internal/lab/judge"
)

// tryToRead is one round of the leaver's on an encrypted host, once she is revoked. Her bucket key still works.
func (l *laptop) tryToRead() (wasRefused bool) {
	p := l.online("fetch")
	l.execute(p)
	if p.Exit == judge.Done {
		l.must(fmt.Errorf("%s has fetched from the home after she was revoked", l.machine.Name))
	}
	if wasRefused = strings.Contains(p.Stderr, "lacks its key"); wasRefused {
		l.fault("revoked laptop refused")
	}
	return wasRefused
}

// withoutLeaver checks that she is refused even without faults, and returns the others.
func (r *run) withoutLeaver(staff []*laptop) []*laptop {
	r.eventually("the refusal of a revoked laptop", withRole(staff, leaver)[0].tryToRead)
	return slices.DeleteFunc(slices.Clone(staff), func(l *laptop) bool { return l.role == leaver })
}

// newReader returns a laptop that can clone the home. On an encrypted one, that takes a member's login.
func (r *run) newReader(name string, member *laptop) *laptop {
	l := r.newLaptop(name)
	if r.Encrypted {
		l.logIn(member.login, member.person)
	}
	return l
}

// searchHosts fails the run if a disk of the home's or a carrier's has an address, a message or a branch's name.
func (r *run) searchHosts() {
	var dirs []string
	servers := []*host{r.host}
	for _, c := range r.carriers {
		if c.server == nil {
			dirs = append(dirs, c.url)
		} else {
			servers = append(servers, c.server)
		}
	}
	for _, server := range servers {
		for _, node := range server.Nodes {
			dirs = append(dirs, node.Dir)
		}
	}
	for _, dir := range dirs {
		r.must(filepath.WalkDir(dir, refusePlain))
	}
}

func refusePlain(path string, _ fs.DirEntry, _ error) error {
	data, _ := os.ReadFile(path) // a folder has none, and a server may remove a file meanwhile
	for _, text := range []string{address(""), "Begin the survey", "review/"} {
		if bytes.Contains(data, []byte(text)) {
			return fmt.Errorf("%s is not encrypted: it has %q", path, text)
		}
	}
	return nil
}
