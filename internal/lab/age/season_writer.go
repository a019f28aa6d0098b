package age

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"tabletrail"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/lab/survey"
	"tabletrail/internal/members"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// A seasonWriter makes a season's syncs. Each backlog forks up to a morning's syncs back, and is signed by its author.
type seasonWriter struct {
	Season
	*grower
	ledger   *ledger
	backlogs func() ([][]survey.Change, error, bool)
	random   *rand.Rand
	done     int
	// data are the shared branch's tables, but for the edits in unbuilt.
	data    table.Snapshot
	unbuilt []encodedEdits
}

// A seasonSync is a landing while it is being written.
type seasonSync struct {
	landing
	syncEdits
	fork    *history.Commit
	encoded []encodedEdits
}

func writeSeason(ctx context.Context, f Folder, s Season, began time.Time, progress func(int)) (stops []Stop, err error) {
	made, err := survey.New(s.Survey)
	if err != nil {
		return nil, err
	}
	g, err := newGrower(ctx, f, Settings{Lag: min(s.SyncsInMorning, mostLag)}, began)
	if err != nil {
		return nil, err
	}
	defer g.close()
	g.began = began.Add(-time.Duration(g.Lag) * syncTime)
	backlogs, end := iter.Pull2(made.Season(s.Habit))
	defer end()
	w := &seasonWriter{Season: s, grower: g, ledger: newLedger(made), backlogs: backlogs, random: rand.New(rand.NewPCG(s.Survey.Seed, 0))}
	if w.data, err = g.graph.Snapshot(ctx, g.head()); err != nil {
		return nil, err
	}
	for _, morning := range s.mornings() {
		for last := w.done + s.syncsBefore(morning); w.done < last; {
			if err := w.writeRound(ctx, last); err != nil {
				return nil, fmt.Errorf("after sync %d: %w", w.done, err)
			}
		}
		stop := w.ledger.stop()
		stop.Morning = morning
		stop.Head = g.head().Hash.String()
		stop.Manifest = g.host.manifest
		stops = append(stops, stop)
		progress(len(stops))
	}
	return stops, nil
}

// writeRound writes and publishes some of the syncs before the next stop.
func (w *seasonWriter) writeRound(ctx context.Context, stop int) error {
	syncs := make([]*seasonSync, min(stop-w.done, syncsInRound, w.Lag))
	landings := make([]*landing, len(syncs))
	for i := range syncs {
		commits, err, _ := w.backlogs()
		if err != nil {
			return err
		}
		back := w.random.IntN(w.Lag - i)
		syncs[i] = &seasonSync{
			landing:   landing{sync: w.done + i},
			syncEdits: w.ledger.land(w.done+i, w.done-back, commits),
			fork:      w.heads[w.Lag-1-back],
		}
		landings[i] = &syncs[i].landing
	}
	err := table.Each(ctx, len(syncs), func(ctx context.Context, i int) error { return w.writeCommits(ctx, syncs[i]) })
	for i := 0; i < len(syncs) && err == nil; i++ {
		w.done++
		err = w.merge(ctx, syncs[i], !w.Sketch || w.done == stop)
	}
	if err == nil {
		err = w.publish(ctx, landings)
	}
	if err != nil {
		return err
	}
	w.memory.sweepIfFull(append([]*history.Commit{{Snapshot: w.data.Hash()}}, w.heads...))
	return w.graph.Index(ctx, w.head())
}

func (w *seasonWriter) writeCommits(ctx context.Context, s *seasonSync) (err error) {
	data, head := w.data, s.fork
	if !w.Sketch {
		if data, err = w.graph.Snapshot(ctx, head); err != nil {
			return err
		}
	}
	for i, edits := range s.commits {
		draft := history.Draft{
			Parents: []*history.Commit{head},
			Author:  fmt.Sprintf("Staff %d <staff%[1]d@example.org>", s.sync%staff),
			Time:    w.timeOf(s.sync),
			Message: fmt.Sprintf("Sync %d, commit %d", s.sync, i+1),
		}
		birth := table.NewBirth(table.DerivedBirth([]byte(draft.Message)).Stem(), 0)
		if slices.ContainsFunc(edits, func(e rowEdit) bool { return e.old == nil }) {
			draft.Fields = draft.Fields.WithStem(birth.Stem())
		}
		encoded, err := encodeEdits(data.Catalog, edits, birth)
		if err != nil {
			return err
		}
		snapshot := chunk.Sum([]byte(draft.Message))
		if !w.Sketch {
			if snapshot, err = advance(ctx, &data, encoded); err != nil {
				return err
			}
		}
		if head, err = w.graph.WriteEdits(ctx, draft, encoded.streams(), snapshot); err != nil {
			return err
		}
		s.backlog = append(s.backlog, head)
		s.encoded = append(s.encoded, encoded)
	}
	return w.sign(s.backlog)
}

// advance applies edits to some tables, saves them and returns their hash.
func advance(ctx context.Context, data *table.Snapshot, edits ...encodedEdits) (_ chunk.Hash, err error) {
	if *data, err = applyInTurn(ctx, *data, edits); err != nil {
		return chunk.Hash{}, err
	}
	return data.Save()
}

// sign gives the office a backlog, and its author's signatures.
func (w *seasonWriter) sign(backlog []*history.Commit) error {
	seed := chunk.Sum([]byte(backlog[0].Author))
	key := ed25519.NewKeyFromSeed(seed[:])
	signer := members.Signer{Key: func() (ed25519.PrivateKey, error) { return key, nil }, Version: tabletrail.Version}
	err := w.keep(w.graph, backlog)
	for i := 0; i < len(backlog) && err == nil; i++ {
		err = signer.Sign(w.repo.Graph, backlog[i], w.data)
	}
	return err
}

// merge writes a lander's commit, and builds its tables if they are wanted.
func (w *seasonWriter) merge(ctx context.Context, s *seasonSync, wanted bool) error {
	own, err := encodeEdits(w.data.Catalog, s.merge, 0)
	if err != nil {
		return err
	}
	tip := s.backlog[len(s.backlog)-1]
	w.unbuilt = append(append(w.unbuilt, s.encoded...), own)
	snapshot := chunk.Sum(tip.Hash[:])
	if wanted {
		if snapshot, err = advance(ctx, &w.data, w.unbuilt...); err != nil {
			return err
		}
		w.unbuilt = nil
	}
	draft := w.landersDraft(tip, s.sync)
	draft.Parents = []*history.Commit{w.head(), tip}
	merged, err := w.graph.WriteEdits(ctx, draft, own.streams(), snapshot)
	if err != nil {
		return err
	}
	s.record.Verdicts = []format.Verdict{{Request: w.client.NewID(), Outcome: format.Landed}}
	w.moveTo(merged, &s.landing)
	return nil
}
