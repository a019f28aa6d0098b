package sim

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/storage/chunk"
)

const manifestName = "manifest"

// A host is a bucket that does exactly as it is asked, whenever a request arrives. Only its clock may be wrong.
type host struct {
	// name is that of the remote on every laptop.
	name  string
	audit *auditor
	// files are as the protocol sees them. In an encrypted world, laptops are served the stored ones.
	files, stored *bucket.Memory
	skew          time.Duration
	swappedAt     time.Time
	// tellsStored has it say when the manifest was stored, which is storedAt by its own clock.
	tellsStored bool
	storedAt    time.Time
}

func newHost(w *World, name string) *host {
	h := &host{name: name, files: bucket.NewMemory(), stored: bucket.NewMemory()}
	h.audit = newAuditor(w, h)
	now := func() time.Time { return time.Now().Add(h.skew).Truncate(time.Second) }
	h.files.SetClock(now)
	h.stored.SetClock(now)
	return h
}

// A request is one attempt at one of the five calls.
type request struct {
	verb, name string
	options    bucket.GetOptions
	expect     bucket.Version
	data       []byte
}

func (q request) writes() bool { return q.verb != "get" && q.verb != "list" }

// An answer has the part that its request's verb calls for.
type answer struct {
	object  bucket.Object
	listing bucket.Listing
	err     error
}

// hostOf returns the host that a process uses. Nobody uses the home.
func (w *World) hostOf(p *process) *host {
	if p == nil {
		return w.home
	}
	return p.host
}

// serve applies a request from a process, or from nobody, and has the auditor look at what it changed.
func (w *World) serve(from *process, q request) (a answer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.Encrypted {
		q, a = w.serveEncrypted(from, q)
	} else {
		a = w.apply(w.hostOf(from), w.hostOf(from).files, q)
	}
	kind := q.verb
	if isPledge(q.name) {
		kind = "pledge"
	}
	w.note(kind+" requests", dice(len(q.data)+len(a.object.Data)+len(a.listing.Files)).with(q.name))
	if w.Log != nil {
		w.logf(from.String(), "%s %s, %d bytes up, %d down, %d listed: %v", q.verb, q.name, len(q.data), len(a.object.Data), len(a.listing.Files), a.err)
	}
	if !q.writes() || a.err != nil || w.result.Err != nil {
		return a
	}
	if err := w.auditWrite(from, q, a); err != nil {
		w.failf("after %s's %s of %s: %v", from, q.verb, q.name, err)
	}
	return a
}

// apply carries out a request on some files of a host's. The lock must be held.
func (w *World) apply(h *host, files *bucket.Memory, q request) (a answer) {
	ctx := context.Background()
	switch q.verb {
	case "get":
		a.object, a.err = files.Get(ctx, q.name, q.options)
		if q.name == manifestName && h.tellsStored {
			a.object.Modified = h.storedAt
		}
		if strings.HasPrefix(q.name, joinedFolder) {
			w.result.Counts["joined files read"]++
		}
	case "list":
		a.listing, a.err = files.List(ctx, q.name)
	case "put":
		a.err = files.Put(ctx, q.name, q.data)
	case "delete":
		a.err = files.Delete(ctx, q.name)
	case "swap":
		if q.name == manifestName && !w.calm && time.Since(h.swappedAt) < w.SwapGap {
			a.err = bucket.ErrThrottled
		} else {
			a.object.Version, a.err = swapIfUnchanged(ctx, files, q)
		}
	}
	return a
}

// auditWrite has the auditor look at a write that was applied. The lock must be held.
func (w *World) auditWrite(from *process, q request, a answer) error {
	h := w.hostOf(from)
	switch {
	case q.name == manifestName:
		h.swappedAt = time.Now()
		h.storedAt = h.swappedAt.Add(h.skew).Truncate(time.Second)
		w.note("swaps applied", dice(0).with(string(a.object.Version)))
		return h.audit.swapped(from, q.data)
	case q.verb == "put" && from != nil && strings.HasPrefix(q.name, joinedFolder):
		return h.audit.checkJoined(from, q.name, q.data)
	}
	return h.audit.changed(q.name)
}

// swapIfUnchanged is the one thing that the protocol needs a host to get right.
func swapIfUnchanged(ctx context.Context, files bucket.Bucket, q request) (bucket.Version, error) {
	return files.Swap(ctx, q.name, q.expect, q.data)
}

// Files returns the names of the host's files under a folder.
func (w *World) Files(folder string) (names []string) {
	w.locked(func() {
		for _, f := range must.Get(w.home.files.List(context.Background(), folder)).Files {
			names = append(names, f.Name)
		}
	})
	return names
}

// postBadTicket leaves in the inbox what a faulty laptop might: a ticket whose pack is missing, empty, cut short,
// junk, no list or lacks a chunk, or a name that is no ticket's.
func (w *World) postBadTicket(d dice) {
	var pack []byte
	if packs := w.Files(packsFolder); len(packs) > 0 {
		pack = w.serve(nil, request{verb: "get", name: packs[uint64(d.with("which"))%uint64(len(packs))]}).object.Data
	}
	var generation, epoch, folder uint64
	w.locked(func() {
		generation, epoch = w.home.audit.manifest.generation, w.home.audit.manifest.epoch
		folder = w.home.audit.manifest.inbox
		w.note("bad tickets", d)
	})
	if generation == 0 { // no laptop stores a pack before the manifest
		return
	}
	name := fmt.Sprintf("%d-%020x", epoch, uint64(d.with("pack")))
	kind := d.with("kind") % 9
	switch kind {
	case 0, 4, 8:
	case 1:
		pack = nil
	case 2:
		pack = pack[:len(pack)/2]
	case 3:
		pack = make([]byte, 600<<10)
	default:
		pack, _ = withoutChunk(pack, d.with("chunk"))
	}
	sum := chunk.Sum(pack)
	says := fmt.Sprintf("%s-%d-%x-%d-0-%020x", name, max(len(pack), 1), sum[:16], generation, 0)
	if d.with("own ticket")%3 == 0 {
		w.serve(nil, request{verb: "put", name: fmt.Sprintf("%s%d/%s", packsFolder, folder, says), data: pack})
		return
	}
	ticket := fmt.Sprintf("%s%d/ticket-%s-%020x-%t", packsFolder, folder, says, uint64(d.with("request")), kind == 8)
	switch kind {
	case 0:
		name += "0"
	case 4:
		ticket += "-what"
	}
	w.serve(nil, request{verb: "put", name: packsFolder + name, data: pack})
	w.serve(nil, request{verb: "put", name: ticket})
}
