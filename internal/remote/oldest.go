package remote

import (
	"cmp"
	"context"
	"sync"

	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/transfer"
	"tabletrail/internal/repo"
)

// A laptop that is up to date reads no pack, and so would not notice that they are all gone. A sync or a push therefore
// looks for the host's oldest file. It knows that from its last visit, and asks while it reads the manifest.

// firstRecords is how many records are searched for the oldest file.
const firstRecords = 32

// A lookout is one command's search for the oldest file.
type lookout struct {
	link *transfer.Link

	mu sync.Mutex
	// looks are by the file's name.
	looks map[string]look
	// lacked is a file that the log needs, and that the host has been found to lack.
	lacked string
}

// noteOldest has a manifest that is about to be swapped in name its oldest file.
func (client *Client) noteOldest(ctx context.Context, next *format.Manifest) {
	if !next.KnowsOldest() {
		first, _ := client.collect(ctx, format.Index{Spans: next.Index}, 1, firstRecords) // without them, a later file serves
		next.NoteOldest(first)
	}
}

// LookAhead starts to look for the file that was the host's oldest at the last visit, and drops the answers of earlier
// calls. The look goes on until it or ctx ends.
func (client *Client) LookAhead(ctx context.Context) {
	notes, err := client.Repo.Metadata()
	if err != nil { // the command meets that error again
		return
	}
	client.lookout.forget()
	stored := notes.Remotes[client.Name]
	if name := cmp.Or(stored.Lacks, stored.Oldest); name != "" {
		client.lookout.lookFor(ctx, name)
	}
}

func (l *lookout) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.looks = nil
}

// lookFor returns the look for a file, given its name or that of a slice.
func (l *lookout) lookFor(ctx context.Context, stored string) look {
	l.mu.Lock()
	defer l.mu.Unlock()
	name := transfer.FileOf(stored)
	if _, asked := l.looks[name]; !asked {
		if l.looks == nil {
			l.looks = map[string]look{}
		}
		l.looks[name] = startLook(ctx, l.link, stored)
	}
	return l.looks[name]
}

// RequireFiles returns an error that wraps ErrRewound if the host's oldest file is gone. A look that fails proves
// nothing, and is left to the next command. The host's role must have been found, since a closed one needs no files.
func (client *Client) RequireFiles(ctx context.Context) error {
	name := client.Current().OldestFile()
	if name == "" || client.Refusal() != nil || client.mayWriteToClosed() {
		return nil
	}
	if found, err := client.lookout.lookFor(ctx, name).await(client.RoundTrip()); len(found.Names) > 0 || err != nil {
		return nil //nolint:nilerr // see above
	}
	// Cleanup deletes only what a manifest has stopped naming, and none names that again.
	v, err := client.ReadManifest(ctx)
	if err != nil || v.OldestFile() == "" {
		return err
	}
	if name, err = client.stillLacked(ctx, v.OldestFile()); name == "" {
		return err
	}
	client.lookout.mu.Lock()
	defer client.lookout.mu.Unlock()
	client.lookout.lacked = name
	return client.rewound("its file " + name + " is missing")
}

// stillLacked returns a file's name if the host lacks it, and the manifest that is read afterwards has it as its oldest.
func (client *Client) stillLacked(ctx context.Context, name string) (string, error) {
	if found, err := client.Link.Find(ctx, name); len(found.Names) > 0 || err != nil {
		return "", err
	}
	if v, err := client.ReadManifest(ctx); err != nil || v.OldestFile() != name {
		return "", err
	}
	return name, nil
}

// noteLack keeps the name of the file that has been missed, if one has.
func (l *lookout) noteLack(stored *repo.Remote) {
	l.mu.Lock()
	defer l.mu.Unlock()
	stored.Lacks = cmp.Or(l.lacked, stored.Lacks)
}

// foundAs returns a name under which a look has found a file or a slice of it, if one has.
func (l *lookout) foundAs(name string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if look, asked := l.looks[name]; asked && !look.Running() {
		if found, err := look.Wait(); err == nil && len(found.Names) > 0 {
			return found.Names[0]
		}
	}
	return ""
}

// stillLacks keeps the oldest file of v, which may be nil, and reports whether a lack goes on. That is over once the
// file is back, or is no longer the oldest.
func (l *lookout) stillLacks(stored *repo.Remote, v *View) bool {
	if v == nil {
		return stored.Lacks != ""
	}
	oldest := v.OldestFile()
	found := l.foundAs(oldest)
	if found != "" || transfer.FileOf(stored.Oldest) != oldest {
		stored.Oldest = cmp.Or(found, oldest)
	}
	if found != "" || stored.Lacks != oldest {
		stored.Lacks = ""
	}
	return stored.Lacks != ""
}
