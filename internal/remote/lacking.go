package remote

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/storage/chunk"
)

// A laptop that fills a new host sends the whole survey in one record. Its colleagues have nearly all of that from the
// home, and what they lack is the latest, which comes last. So the packs of such a record shrink towards its end, and a
// colleague reads them from there until it lacks nothing.

// lastPack is about how many bytes of chunks the last of those packs has. Each before it has as many as all that follow.
const lastPack = 64 << 10

// taper has packs start after commits, ever more often towards the end.
func (p *packer) taper() error {
	// start is the latest place that follows a commit and its signatures, and next the first chunk after any signatures.
	start, next := len(p.names), len(p.names)
	size, limit := 0, lastPack
	for i := len(p.names) - 1; i >= 0 && limit <= pack.Target; i-- {
		data, err := p.client.Repo.Store.Get(p.names[i])
		if err != nil {
			return err
		}
		if chunk.Kind(data[0]).IsCommit() {
			start = next
		}
		if !signature.IsChunk(data) {
			next = i
		}
		if size += pack.Cost(data); size > limit {
			limit *= 2
			if start < len(p.names) {
				p.starts[p.names[start]] = true
			}
		}
	}
	return nil
}

// mayHaveMostOf reports whether the laptop may have much of a step from another host.
func (client *Client) mayHaveMostOf(s step) bool {
	if s.rec == nil || client.isCloning || len(s.rec.Packs)+min(len(s.rec.Inline), 1) < 2 {
		return false
	}
	return (!client.AtHome() || len(client.Mirror.Refs) == 0) && !client.Holds(s.rec)
}

// repeaters returns those of some steps' records that name a pack which an earlier one names too. A sync that is cut short
// leaves such a pair, if its entry was saved and the next sync sends later commits behind the same packs.
func (client *Client) repeaters(steps []step) map[*format.Record]bool {
	named := map[format.Digest]bool{}
	repeaters := map[*format.Record]bool{}
	note := func(rec *format.Record) {
		for _, f := range rec.Packs {
			if named[f.Sum] {
				repeaters[rec] = true
			}
			named[f.Sum] = true
		}
	}
	for _, rec := range client.Current().Tail {
		if rec.Generation <= client.Mirror.Fetched.Generation {
			note(rec)
		}
	}
	for _, s := range steps {
		if s.rec != nil {
			note(s.rec)
		}
	}
	return repeaters
}

// takeLacking is takeSteps, but of a record that the laptop may have most of it reads only the end.
func (client *Client) takeLacking(ctx context.Context, steps []step, began time.Time) error {
	repeaters := client.repeaters(steps)
	for {
		at := slices.IndexFunc(steps, func(s step) bool { return repeaters[s.rec] || client.mayHaveMostOf(s) })
		if at < 0 {
			return client.takeSteps(ctx, steps, began)
		}
		if err := client.takeSteps(ctx, steps[:at], began); err != nil {
			return err
		}
		if err := client.readFromEnd(ctx, steps[at].rec); err != nil {
			return err
		}
		steps = steps[at+1:]
	}
}

// readFromEnd moves the mirror past a record. It downloads the packs from the last on, until the moves need no more.
func (client *Client) readFromEnd(ctx context.Context, rec *format.Record) error {
	needs := lacks{store: client.Repo.Store, names: map[chunk.Hash]bool{}}
	for _, m := range rec.Moves {
		needs.add(m.Head)
	}
	if len(rec.Inline) > 0 {
		linked, err := client.PutLeaves(rec.Inline, fmt.Sprint("the pack in record ", rec.Generation))
		if err != nil {
			return err
		}
		needs.meet(linked)
	}
	first := len(rec.Packs)
	for ; first > 0 && len(needs.names) > 0; first-- {
		linked, err := client.readEarly(ctx, sourceOf(rec.Packs[first-1]))
		if err != nil {
			return err
		}
		needs.meet(linked)
	}
	end := *rec
	end.Packs = rec.Packs[first:]
	client.Mirror.begun = 0
	return client.passEarly(&end)
}

// readEarly returns a pack's chunks with references, and keeps them through a kill until their turn comes.
func (client *Client) readEarly(ctx context.Context, s source) ([][]byte, error) {
	early := client.Mirror.early
	if !early.has(s.sum) {
		next, stop := client.downloadAll(ctx, []source{s}, func(s source, r downloaded) {
			if r.err == nil {
				early.add(s.sum, r.linked)
			}
		})
		_, err := next()
		stop()
		if err != nil {
			return nil, err
		}
		client.pieces.kept.used(s.key())
		if err := client.saveMirror(); err != nil {
			return nil, err
		}
	}
	return early.of(s.sum).load(client.Repo.Store)
}

// passEarly moves the mirror past a record, all of whose packs readEarly has read.
func (client *Client) passEarly(rec *format.Record) error {
	early := client.Mirror.early
	for _, f := range rec.Packs {
		linked, err := early.of(f.Sum).load(client.Repo.Store)
		if err == nil {
			err = client.PutAll(linked)
		}
		if err != nil {
			return err
		}
		early.drop(f.Sum)
	}
	return client.enter(rec)
}

// lacks are the chunks that a store is known to need.
type lacks struct {
	store chunk.Store
	names map[chunk.Hash]bool
}

func (l lacks) add(name chunk.Hash) {
	if !name.IsZero() && !l.store.Has(name) {
		l.names[name] = true
	}
}

// meet takes account of a pack whose leaves have been stored, given its other chunks.
func (l lacks) meet(linked [][]byte) {
	for _, data := range slices.Backward(linked) {
		if name := chunk.Sum(data); l.names[name] {
			delete(l.names, name)
			refs := pack.Chunk{Data: data}.Refs()
			for i := range refs.Len() {
				l.add(refs.At(i))
			}
		}
	}
	maps.DeleteFunc(l.names, func(name chunk.Hash, _ bool) bool { return l.store.Has(name) })
}
