package sim

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

const (
	joinedFolder = "joined/"
	pledgeWord   = "-job-"
)

// A joinedName is what the name of a joined file says.
type joinedName struct {
	identity, lastID, afterID, sum []byte
	last, after                    int
}

const joinedNameFormat = joinedFolder + "%x-%021o-%x-%d-%x-%x"

func readJoinedName(name string) (n joinedName, err error) {
	_, err = fmt.Sscanf(name, joinedNameFormat, &n.identity, &n.last, &n.lastID, &n.after, &n.afterID, &n.sum)
	return n, err
}

// of returns the name under which these bytes pass for sound.
func (n joinedName) of(data []byte) string {
	sum := chunk.Sum(data)
	return fmt.Sprintf(joinedNameFormat, n.identity, n.last, n.lastID, n.after, n.afterID, sum[:len(n.sum)])
}

// checkJoined holds a laptop's joined file to the log, and the laptop to having finished its own sync first,
// unless the file is part of its job.
func (a *auditor) checkJoined(by *process, name string, data []byte) error {
	a.world.result.Counts["joined files written by "+by.verb]++
	n, err := readJoinedName(name)
	if err != nil || n.of(data) != name || n.last > len(a.log) || !bytes.Equal(n.lastID, a.log[n.last-1].id[:]) {
		return fmt.Errorf("%s is not the name of these bytes, in this log: %w", name, err)
	}
	if by.verb == "sync" && !by.upToDate && !a.isJobOf(by, n) {
		return fmt.Errorf("%s joined records %d to %d before it was up to date, and had no such job", by, n.after+1, n.last)
	}
	chunks, err := readPack(data)
	if err != nil {
		return err
	}
	net, waiting, err := readSummary(chunks[len(chunks)-1])
	if err != nil {
		return err
	}
	want, wantWaiting := sumUp(a.log[n.after:n.last])
	if !net.says(want) || !slices.Equal(waiting, wantWaiting) {
		return fmt.Errorf("%s does not say what records %d to %d do", name, n.after+1, n.last)
	}
	return a.checkJoinedChunks(name, n, chunks)
}

func (n joinedName) isWiderThan(name string) bool {
	part := must.Get(readJoinedName(name))
	return n.after <= part.after && part.last <= n.last && part.last-part.after < n.last-n.after
}

// isJobOf reports whether a stretch lies within a job that a lander offered, and for which a process sent a pledge.
func (a *auditor) isJobOf(by *process, n joinedName) bool {
	return slices.ContainsFunc(by.pledges, func(name string) bool {
		var identity []byte
		var first, last int
		_, err := fmt.Sscanf(name, joinedFolder+"%x-%021o"+pledgeWord+"%d", &identity, &last, &first)
		return err == nil && a.log[last-1].jobFirst == first && first <= n.after+1 && n.last <= last
	})
}

func isPledge(name string) bool { return strings.Contains(name, pledgeWord) }

// checkJoinedChunks checks that a joined file has every chunk that its records made reachable, but for those that a
// spoilt part has hidden from its maker. If it lacks any of those, it is spoilt too.
func (a *auditor) checkJoinedChunks(name string, n joinedName, chunks [][]byte) error {
	packed := map[chunk.Hash]bool{}
	for _, data := range chunks {
		packed[chunk.Sum(data)] = true
	}
	hidden := a.hiddenFrom(n)
	isWhole := true
	for h, generation := range a.reachedAt {
		if generation <= n.after || generation > n.last || packed[h] {
			continue
		}
		if !hidden[h] {
			return fmt.Errorf("%s lacks chunk %s, of record %d", name, h.Short(), generation)
		}
		isWhole = false
	}
	if !isWhole {
		a.world.result.Counts["joined files made from spoilt ones"]++
		a.spoilt = append(a.spoilt, name)
	}
	return nil
}

// hiddenFrom returns the chunks that were taken out of a wide file's parts, and all that those lead to.
func (a *auditor) hiddenFrom(n joinedName) map[chunk.Hash]bool {
	hidden := map[chunk.Hash]bool{}
	for part, h := range a.takenOut {
		if n.isWiderThan(part) {
			a.markFrom(h, hidden)
		}
	}
	return hidden
}

func (a *auditor) markFrom(h chunk.Hash, marked map[chunk.Hash]bool) {
	if marked[h] || !a.reachable.Has(h) {
		return
	}
	marked[h] = true
	refs := pack.Chunk{Data: must.Get(a.reachable.Get(h))}.Refs()
	for i := range refs.Len() {
		a.markFrom(refs.At(i), marked)
	}
}

func readSummary(data []byte) (net record, waiting []entry, err error) {
	_, _, payload, _ := chunk.Split(data)
	r := wire.NewReader(payload)
	r.Uint() // the place before the run
	readID(r)
	r.Uint() // the last generation
	net = readRecord(r)
	waiting = readEntries(r)
	for range waiting {
		r.Uint() // its generation
	}
	return net, waiting, r.End("the summary of a joined file")
}

// sumUp returns the one record that does what these do, and the entries that they leave waiting.
func sumUp(records []record) (net record, waiting []entry) {
	heads := map[string]chunk.Hash{}
	for _, rec := range records {
		net.id = rec.id
		for _, m := range rec.moves {
			heads[m.ref] = m.head
		}
		net.verdicts = append(net.verdicts, rec.verdicts...)
		net.shipments = append(net.shipments, rec.shipments...)
		waiting = append(waiting, rec.entries...)
	}
	for _, ref := range slices.Sorted(maps.Keys(heads)) {
		net.moves = append(net.moves, move{ref, heads[ref]})
	}
	return net, slices.DeleteFunc(waiting, func(e entry) bool {
		return slices.ContainsFunc(net.verdicts, func(v verdict) bool { return v.request == e.request })
	})
}

// isSpoiltJoined reports whether damage that a laptop has found is about a joined file that was spoilt on purpose.
func (a *auditor) isSpoiltJoined(damage error) bool {
	return slices.ContainsFunc(a.spoilt, func(name string) bool { return strings.Contains(damage.Error(), name) })
}

// spoilJoined damages one of the host's joined files, or puts a bad one in its place.
func (w *World) spoilJoined(d dice) {
	names := slices.DeleteFunc(w.Files(joinedFolder), isPledge)
	w.locked(func() {
		names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(w.home.audit.spoilt, name) })
	})
	if len(names) == 0 {
		return
	}
	name := names[d.with("which")%dice(len(names))]
	got, err := w.home.files.Get(context.Background(), name, bucket.GetOptions{})
	if err != nil {
		return
	}
	newName, data, takenOut := spoiltCopy(name, got.Data, d)
	w.locked(func() {
		w.home.audit.spoilt = append(w.home.audit.spoilt, name, newName)
		w.home.audit.takenOut[newName] = takenOut
		w.note("joined files spoilt", d)
	})
	w.serve(nil, request{verb: "delete", name: name})
	if data != nil {
		w.serve(nil, request{verb: "put", name: newName, data: data})
	}
}

// spoiltCopy returns what takes the place of a sound joined file, or no bytes if nothing does.
func spoiltCopy(name string, data []byte, d dice) (newName string, spoilt []byte, takenOut chunk.Hash) {
	n := must.Get(readJoinedName(name))
	switch d.with("kind") % 6 {
	case 0:
		return name, nil, takenOut
	case 1:
		return name, data[:len(data)/2], takenOut
	case 2:
		data = bytes.Clone(data)
		data[d.with("byte")%dice(len(data))] ^= 1
		return name, data, takenOut
	case 3: // a sound pack, with other words than its name vouches for
		return name, withEmptySummary(data, n), takenOut
	case 4: // from a faulty laptop
		data, takenOut = withoutChunk(data, d.with("chunk"))
	default: // from a log that the host has lost
		n.lastID = fmt.Appendf(nil, "%010x", uint32(d))
		data = withEmptySummary(data, n)
	}
	return n.of(data), data, takenOut
}

// withEmptySummary returns a joined file that matches a name but for its digest, and whose records do nothing.
func withEmptySummary(data []byte, n joinedName) []byte {
	w := wire.Writer(chunk.AppendHeader(nil, chunk.KindRecord, chunk.Hash{}))
	w.Count(n.after)
	w.Raw(n.afterID)
	w.Count(n.last)
	w.Raw(n.lastID)
	w.Raw(make([]byte, 8)) // the record's seven empty lists, and the queue
	chunks := must.Get(pack.Decode(data, pack.Max, "a joined file"))
	chunks[len(chunks)-1] = pack.Chunk{Hash: chunk.Sum(w), Data: w}
	return must.Get(pack.Encode(chunks))
}

// addJoining makes the seed one about joined files: they are spoilt now and then, and laptops come back that need them.
func (c *chaos) addJoining(first *Laptop) {
	r := c.Random("joining")
	c.steps += 3
	for i := range 1 + r.IntN(3) {
		l := first.Copy(fmt.Sprint("away", i))
		own := c.Random(l.Name)
		c.Go(time.Duration(1+r.IntN(c.steps))*c.pace, func() {
			for range 2 {
				pick(own, (*chaos).workAndSync, (*chaos).pull, (*chaos).closeWhenSaved, (*chaos).losePower)(c, l, own)
				async.Pause(c.ctx, 3*c.wait(own)+5*time.Second)
			}
		})
	}
	first.Copy("last")
	for range pick(r, 0, 1, 3, 8) {
		d := dice(r.Uint64())
		c.Go(c.lateMoment(r), func() { c.spoilJoined(d) })
	}
}

// lateMoment returns about any time until the laptops have done their work.
func (c *chaos) lateMoment(r *rand.Rand) time.Duration {
	return 1 + time.Duration(r.Int64N(int64(c.steps)*int64(c.pace/2+3*time.Second)))
}
