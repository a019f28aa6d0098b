package remote

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// A laptop witnesses a delay if it finds work that it did not find at its last reading, which was later than the work's
// time. A whole fleet may witness the same one. So a witness tells the log by a record that needs no catching up, and
// stops as soon as the log has a delay that is as long.

// A reading says that a host's log ended in a record at a Unix time, by the host's own clock.
type reading struct {
	Last format.Mark
	Time int64
}

// readingNote starts the name of the record of a remote's last reading.
const readingNote = "last reading of "

// noteReading keeps that of a view, if the host itself has dated it.
func noteReading(n *repo.Metadata, name string, last format.Mark, v *View) error {
	if v.stored.IsZero() || last.Generation != v.Generation {
		return nil
	}
	return n.Remember(readingNote+name, reading{last, v.hostTime.Unix()})
}

// untoldNote starts the name of the record of a remote's untoldDelays.
const untoldNote = "untold delays of "

// untoldDelays are those that a laptop has witnessed and the log lacks. They map each From to its To.
type untoldDelays map[int64]int64

// drop removes those that are no longer than one of the log's.
func (u untoldDelays) drop(told []format.Delay) {
	for _, d := range told {
		if u[d.From] <= d.To {
			delete(u, d.From)
		}
	}
}

func (u untoldDelays) list() (delays []format.Delay) {
	for _, from := range slices.Sorted(maps.Keys(u)) {
		delays = append(delays, format.Delay{From: from, To: u[from]})
	}
	return delays
}

// changeUntold adds some delays to a remote's untold ones, and drops those that the log has been told.
func changeUntold(n *repo.Metadata, name string, witnessed, told []format.Delay) error {
	if len(witnessed)+len(told) == 0 {
		return nil
	}
	untold := untoldDelays{}
	if _, err := n.Recall(untoldNote+name, &untold); err != nil {
		return err
	}
	for _, d := range witnessed {
		untold[d.From] = max(untold[d.From], d.To)
	}
	untold.drop(told)
	if len(untold) == 0 {
		n.Forget(untoldNote + name)
		return nil
	}
	return n.Remember(untoldNote+name, untold)
}

// witnessDelays adds to the landings that follow a record the delays which only this laptop may know of, and keeps those
// for tellDelays. told are the delays of the records that follow it.
func witnessDelays(n *repo.Metadata, name string, after format.Mark, landings []repo.Landing, told []format.Delay) ([]repo.Landing, error) {
	var read reading
	if _, err := n.Recall(readingNote+name, &read); err != nil {
		return landings, err
	}
	var witnessed []format.Delay
	if read.Last == after {
		for _, l := range repo.SaidToPrecede(landings, read.Time) {
			landings = append(landings, repo.Delay(l.Time, read.Time)...)
			witnessed = withDelay(witnessed, l.Time, read.Time+1) // the reading may have been at the end of that second
		}
	}
	return landings, changeUntold(n, name, witnessed, told)
}

// tellDelays tells the home's log of the untold delays. Once it has asked to be a guest, it makes its swap even if none is
// left, since all others would wait for that in vain.
func (client *Client) tellDelays(ctx context.Context) error {
	notes, err := client.Repo.Metadata()
	if err != nil {
		return err
	}
	untold := untoldDelays{}
	if kept, err := notes.Recall(untoldNote+client.Name, &untold); !kept {
		return err
	}
	stored, err := loadMirror(client.Repo.Store, notes.Remotes[client.Name])
	if err != nil {
		return err
	}
	all := untold.list()
	lost := &race{client: client}
	_, err = client.amendIn(ctx, lost, func(v *View, _ history.Refs) (*format.Manifest, error) {
		records, err := client.Records(ctx, v, stored.Fetched.Generation+1)
		for _, rec := range records {
			untold.drop(rec.Delays)
		}
		if len(untold) == 0 && !lost.hasAsked() || err != nil {
			return nil, err
		}
		return client.Successor(ctx, v, &format.Record{Delays: untold.list()})
	})
	if err != nil {
		return err
	}
	return client.Repo.ChangeMetadata(func(n *repo.Metadata) error { return changeUntold(n, client.Name, nil, all) })
}
