package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

const maxManifest = 16 << 10

// An auditor follows the host's files, and nothing else of the laptops'. The world's lock guards it.
type auditor struct {
	world    *World
	host     *host
	manifest manifest
	log      []record
	// named is what the manifest names, by file, and indexes holds the index files among that.
	named   map[string][]extent
	indexes map[extent]stretch

	refs history.Refs
	// reachable has only the chunks that refs lead to. Tables are built apart from it.
	reachable *chunk.Memory
	graph     *history.Graph
	// reachedAt has the generation that made each of those reachable.
	reachedAt map[chunk.Hash]int
	// spoilt are the joined files that were damaged on purpose.
	spoilt []string
	// takenOut has the chunk, if any, that was taken out of each.
	takenOut map[string]chunk.Hash
	// held is all that each ref has ever held, and deletedAt the generation that last deleted it.
	held      map[string]*history.Ancestry
	deletedAt map[string]int
	decided   map[id]bool
	// queue holds the sound entries that have no verdict, and queuedAt the generation of every entry that there has been.
	queue    map[id]queued
	queuedAt map[id]int
	// reviewed are the entries that went to review whole, and wholeOn has their review branches.
	reviewed map[id]bool
	wholeOn  map[string]bool
	// waited are the heads that review branches have had.
	waited []*history.Commit
	// syncs counts, for each generation, the requests that have been decided by then.
	syncs []int
	// moving is the ref whose new commits are being entered in the ledger.
	moving string

	// shipments are those that the log names, and photos their files.
	shipments map[string]shipment
	photos    map[photoSum]bool
}

func newAuditor(w *World, h *host) *auditor {
	reachable := &chunk.Memory{}
	return &auditor{
		world:     w,
		host:      h,
		indexes:   map[extent]stretch{},
		refs:      history.Refs{},
		reachable: reachable,
		graph:     history.New(table.NewEnv(&chunk.Memory{Under: reachable}, os.TempDir, nil)),
		reachedAt: map[chunk.Hash]int{},
		takenOut:  map[string]chunk.Hash{},
		held:      map[string]*history.Ancestry{},
		deletedAt: map[string]int{},
		decided:   map[id]bool{},
		queue:     map[id]queued{},
		queuedAt:  map[id]int{},
		reviewed:  map[id]bool{},
		wholeOn:   map[string]bool{},
		syncs:     []int{0},
		shipments: map[string]shipment{},
		photos:    map[photoSum]bool{},
	}
}

func (a *auditor) read(e extent) ([]byte, error) {
	data, err := a.host.readRange(e.name, bucket.GetOptions{Offset: e.offset, Length: e.size})
	if err != nil {
		return nil, fmt.Errorf("the manifest names %s, which the host lacks: %w", e.name, err)
	}
	if sum := chunk.Sum(data); !bytes.HasPrefix(sum[:], e.sum[:]) {
		return nil, fmt.Errorf("the manifest names %s, which holds something else", e.name)
	}
	return data, nil
}

// changed checks that a file which was stored or deleted is still as the manifest needs it.
func (a *auditor) changed(name string) error {
	name = fileOfSlice(name)
	for _, e := range a.named[name] {
		if _, err := a.read(e); err != nil {
			return err
		}
	}
	return a.shipmentChanged(name)
}

// swapped checks a new manifest: it must be the old one's log with one more record, and name only what is there.
func (a *auditor) swapped(by *process, data []byte) (err error) {
	if len(data) > maxManifest {
		return fmt.Errorf("the manifest has %d bytes", len(data))
	}
	if a.manifest, err = readManifest(data); err != nil {
		return err
	}
	before := a.named
	a.named = make(map[string][]extent, len(before))
	log, err := a.walk(a.manifest.stretch, a.manifest.generation, before)
	if err == nil {
		err = a.nameSnapshot(before)
	}
	if err != nil {
		return err
	}
	added, err := a.addedIn(log)
	if err != nil {
		return err
	}
	for _, rec := range added {
		a.log = log[:len(a.log)+1]
		a.world.logf(a.host.name, "generation %d, epoch %d, lander %s: %d packs, moves %v, verdicts %x, %d entries", len(a.log), a.manifest.epoch,
			a.world.drawers[a.manifest.lander], len(rec.packs), rec.moves, rec.verdicts, len(rec.entries))
		if err := a.enterMoves(by, rec); err != nil {
			return err
		}
		if err := cmp.Or(a.enterVerdicts(by, rec), a.enterEntries(rec), a.enterShipments(by, rec)); err != nil {
			return err
		}
	}
	for _, work := range a.queue {
		if err := a.name(before, work.files...); err != nil {
			return err
		}
	}
	for name := range before {
		if a.named[name] == nil {
			a.world.result.Counts["files no longer named"]++
		}
	}
	return nil
}

// nameSnapshot is name for the snapshot's packs, and for the file that lists them if there is one.
func (a *auditor) nameSnapshot(before map[string][]extent) error {
	files := a.manifest.snapshot
	if err := a.name(before, files...); err != nil || !a.manifest.snapshotIsList {
		return err
	}
	list, err := a.read(files[0])
	if err == nil {
		files, err = readList(list)
	}
	return cmp.Or(err, a.name(before, files...))
}

// addedIn returns what a swap has added to the log: one record, and an empty one if that is too large for the manifest.
func (a *auditor) addedIn(log []record) ([]record, error) {
	added := log[min(len(a.log), len(log)):]
	if len(added) != 1 && (len(added) != 2 || !added[1].says(record{id: added[1].id})) {
		return nil, fmt.Errorf("a log of %d records replaced one of %d", len(log), len(a.log))
	}
	for i, rec := range a.log {
		if !rec.says(log[i]) {
			return nil, fmt.Errorf("record %d was changed", i+1)
		}
	}
	return added, nil
}

// name notes that the manifest names these ranges, and checks those in files that were not named before.
func (a *auditor) name(before map[string][]extent, extents ...extent) error {
	for _, e := range extents {
		a.named[e.name] = append(a.named[e.name], e)
		if before[e.name] == nil {
			if _, err := a.read(e); err != nil {
				return err
			}
		}
	}
	return nil
}

// walk returns the last count records of a stretch, and names its files.
func (a *auditor) walk(s stretch, count uint64, before map[string][]extent) (log []record, err error) {
	own := s.records[len(s.records)-int(min(count, uint64(len(s.records)))):]
	count -= uint64(len(own))
	for i := len(s.spans) - 1; i >= 0 && count > 0; i-- {
		at, wanted := s.spans[i].extent, min(count, s.spans[i].count)
		if err := a.name(before, at); err != nil {
			return nil, err
		}
		if _, known := a.indexes[at]; !known {
			if a.indexes[at], err = readIndex(must.Get(a.read(at))); err != nil {
				return nil, err
			}
		}
		part, err := a.walk(a.indexes[at], wanted, before)
		if err != nil {
			return nil, err
		}
		log, count = append(part, log...), count-wanted
	}
	for _, rec := range own {
		if err := a.name(before, rec.packs...); err != nil {
			return nil, err
		}
	}
	return append(log, own...), nil
}

// unpack returns the chunks in a record's own packs.
func (a *auditor) unpack(rec record) (map[chunk.Hash][]byte, error) {
	packs, packed := [][]byte{}, map[chunk.Hash][]byte{}
	for _, e := range rec.packs {
		pack, err := a.read(e)
		if err != nil {
			return nil, err
		}
		packs = append(packs, pack)
	}
	if len(rec.inline) > 0 {
		packs = append(packs, rec.inline)
	}
	for _, pack := range packs {
		chunks, err := readPack(pack)
		if err != nil {
			return nil, err
		}
		for _, data := range chunks {
			packed[chunk.Sum(data)] = data
		}
	}
	return packed, nil
}

func (a *auditor) descends(head, old chunk.Hash) bool {
	return a.reachable.Has(head) && a.reachable.Has(old) && must.Get(a.graph.IsAncestor(must.Get(a.graph.Load(old)), must.Get(a.graph.Load(head))))
}

// everHeld reports whether a ref has at some time held a commit.
func (a *auditor) everHeld(ref string, commit chunk.Hash) bool {
	return a.held[ref] != nil && a.reachable.Has(commit) && must.Get(a.held[ref].Contains(must.Get(a.graph.Load(commit))))
}

func (a *auditor) enterVerdicts(by *process, rec record) error {
	w := a.world
	a.syncs = append(a.syncs, a.syncs[len(a.syncs)-1]+len(rec.verdicts))
	for _, v := range rec.verdicts {
		if a.decided[v.request] {
			return fmt.Errorf("request %x got a second verdict", v.request)
		}
		a.decided[v.request] = true
		w.result.Counts["verdicts: "+outcomeNames[v.outcome]]++
		owner := w.drawers[v.request]
		if owner != by {
			w.result.Counts["verdicts given by another laptop"]++
		}
		if err := a.dequeue(by, v); err != nil {
			return err
		}
		if owner == nil || v.outcome == setAside || v.outcome == already || a.onlyTidies(owner, v, rec) {
			continue
		}
		if owner.ended {
			w.result.Counts["landed after its sender had gone"]++
		}
		owner.landed = true
		if owner.laptop.decided != nil {
			owner.laptop.decided()
		}
		switch {
		case owner.notSaved != nil:
			return fmt.Errorf("%s landed, after it had said: %w", owner, owner.notSaved)
		case owner != by && owner.verb != "sync":
			return fmt.Errorf("%s was landed by another laptop", owner)
		}
	}
	return nil
}

// onlyTidies reports whether a verdict is a sync's on a record of its own that has no work, such as one that drops an unread entry.
func (a *auditor) onlyTidies(owner *process, v verdict, rec record) bool {
	isEmpty := len(rec.moves)+len(rec.entries)+len(rec.packs)+len(rec.inline)+len(rec.shipments) == 0
	isFirst := len(a.log) == 1 // which only gives a new host its manifest
	return (owner.verb == "sync" || isFirst) && a.queuedAt[v.request] == 0 && v.outcome == landed && isEmpty
}

// Refs returns the home's branches, its tags (each after a "~") and the heads of deleted branches (after a "^").
func (w *World) Refs() (refs history.Refs) {
	w.locked(func() { refs = maps.Clone(w.home.audit.refs) })
	return refs
}

// Lander returns the laptop that the manifest names as its lander, or nil.
func (w *World) Lander() (l *Laptop) {
	w.locked(func() {
		if p := w.drawers[w.home.audit.manifest.lander]; p != nil {
			l = p.laptop
		}
	})
	return l
}
