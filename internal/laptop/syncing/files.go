package syncing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/disk"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/attached"
	"tabletrail/internal/laptop/standby"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A fileSync is the part of one sync that follows the rows.
type fileSync struct {
	host   *remote.Client
	before *repo.Work
	watch  *syncWatch
	// counting finds the files that are due, beside the saving of the rows.
	counting *async.Task[ship.Tally]
	// told is set if the work had no files to wait for.
	told bool
	// metLosses is set if the laptop has just learnt that the host may have lost files.
	metLosses bool
}

func newFileSync(host *remote.Client, before *repo.Work, watch *syncWatch) *fileSync {
	return &fileSync{host: host, before: before, watch: watch, counting: async.Start(func() (ship.Tally, error) {
		return ship.Unsent(before.Repo, before.Metadata, host.Name, before.Head.Hash)
	})}
}

// rowsSaved returns the function that hears that the rows are safe. With no file to send, all the work is.
func (f *fileSync) rowsSaved(o Options) func(land.Report) {
	known := f.host.Mirror.Identity
	return func(r land.Report) {
		w := f.watch
		due, err := f.counting.Wait()
		mayHaveLost := f.host.Current().Identity != known && !f.before.Metadata.Remotes[f.host.Name].Shipments.IsZero()
		mayOweMore := (mayHaveLost || f.host.HasOtherSights(f.before.Metadata)) && !f.host.Repo.Files.IsUnused()
		f.told = due.Files == 0 && err == nil && !mayOweMore && !f.endsHearsay()
		w.rowsSaved = time.Since(w.began)
		w.unsent = ship.Tally(due)
		w.awaitsFiles = !f.told
		if f.told {
			w.saved = w.rowsSaved
		}
		if o.RowsSaved != nil {
			o.RowsSaved(w.describe(r))
		}
		if o.Saved != nil && f.told {
			o.Saved(w.describe(r))
		}
	}
}

// endsHearsay reports whether the host is the home, of whose files the laptop has so far had only carriers' receipts. It
// may have been restored since.
func (f *fileSync) endsHearsay() bool {
	n := f.before.Metadata
	hadReceipts := len(n.RemotesThatAre(repo.Home)) == 0 && len(n.RemotesThatAre(repo.Carrier)) > 0
	return hadReceipts && f.host.AtHome() && !f.host.Repo.Files.IsUnused()
}

// dropUnsavedCatchUp takes a new client after a catch-up that met a full disk. The old one would try to save all that it
// had fetched with each note about a file.
func (f *fileSync) dropUnsavedCatchUp(ctx context.Context, l *laptop.Laptop, rows land.Report) {
	if f.told || !disk.IsFull(rows.Behind) {
		return
	}
	fresh, err := l.Dial(ctx, f.host.Name, f.watch.stats)
	if err == nil {
		_, err = fresh.ReadManifest(ctx)
	}
	if err == nil { // or else the old one tells of the failure
		f.host = fresh
	}
}

// send sends the files, unless the link has ended. The error wraps ErrFilesUnsent or ErrNoLongerSaved.
func (f *fileSync) send(ctx context.Context, o Options, rows land.Report) error {
	w := f.watch
	sent := ship.Sent{Left: ship.Tally(w.unsent)}
	began := time.Now()
	err := context.Cause(ctx)
	if errors.Is(rows.Behind, remote.ErrUnreachable) {
		err = rows.Behind
	}
	if err == nil && f.endsHearsay() {
		err = ship.Claim(ctx, f.host.Repo, repo.WholeHistory)
	}
	if err == nil {
		sent, err = ship.Send(ctx, f.host, rows.Commit, func(left ship.Tally) {
			w.unsent = ship.Tally(left)
			if o.SendingFiles != nil {
				o.SendingFiles(w.describe(rows))
			}
		})
	}
	w.filesSent, w.unsent = ship.Tally(sent.Saved), ship.Tally(sent.Left)
	f.metLosses = sent.MetLosses
	if remote.IsLoss(err) {
		return errors.Join(land.NoLongerSaved(err), f.host.NoteLoss())
	}
	w.second.SendFiles(ctx, rows.Commit, time.Since(began))
	switch {
	case f.told:
	case err != nil:
		return attached.UnsentError(sent.Left, err)
	default:
		w.awaitsFiles = false
		w.listener(&w.saved, o.Saved)(rows)
	}
	return nil
}

// requireNoneDue returns a closed host's refusal, if the laptop has files that this lacks.
func (f *fileSync) requireNoneDue(refusal error) error {
	notes, err := f.host.Repo.Metadata()
	if err != nil {
		return err
	}
	due, err := ship.Unsent(f.host.Repo, notes, f.host.Name, f.before.Head.Hash)
	if due.Files == 0 || err != nil {
		return err
	}
	return refusal
}

// tellLosses says, once, how many files a recovered host still lacks.
func (f *fileSync) tellLosses(report *Report) {
	r := f.host.Repo
	notes, err := r.Metadata()
	if !f.metLosses || err != nil {
		return
	}
	if lost, _ := ship.CountLost(r, notes, f.host.Name); lost > 0 { // Files tells of a failure
		report.Notes = append(report.Notes, fmt.Sprintf("%s has lost files that were saved, and still lacks %d. Each comes back with the next sync of a laptop that has it", f.host.Name, lost))
	}
}

// carry takes on the files that a carrier has and the survey's home lacks.
func (f *fileSync) carry(ctx context.Context, report *Report) {
	if report.AtHome || report.Behind != nil && !errors.Is(report.Behind, remote.ErrClosed) || ctx.Err() != nil {
		return
	}
	taken, err := ship.Carry(ctx, f.host, f.before.Metadata)
	report.FilesToCarry = ship.Tally(taken)
	if err != nil {
		report.Notes = append(report.Notes, fmt.Sprint("this laptop can't take all of the crew's files along: ", err))
	}
}

// fetchFilesLeft gives the home the files that it turns out to lack, from the carriers that have them. On the carrier,
// the laptop could not tell a loss from its own old news of the home.
func fetchFilesLeft(ctx context.Context, l *laptop.Laptop, f *fileSync, report *Report) {
	notes, err := l.Repo.Metadata()
	if !report.AtHome || report.Behind != nil || f.watch.unsent.Files > 0 || ctx.Err() != nil || err != nil {
		return
	}
	for _, name := range notes.RemotesThatAre(repo.Carrier) {
		if notes.Remotes[name].Standby && !f.watch.second.Tends() { // or all who return from an outage would copy the same
			continue
		}
		copied, err := copyFilesLeft(ctx, l, notes, name, f.host)
		f.watch.filesSent.Files += copied.Files
		f.watch.filesSent.Bytes += copied.Bytes
		if err != nil {
			report.Notes = append(report.Notes, fmt.Sprintf("%s has files that the survey's home may lack, so sync with it and with the home again: %v", name, err))
		}
	}
}

// copyFilesLeft sends on the files that the home lacks of a carrier's. It doesn't fetch from the home again, so a sync's
// report still names the head that was last seen.
func copyFilesLeft(ctx context.Context, l *laptop.Laptop, notes *repo.Metadata, carrier string, home *remote.Client) (ship.Tally, error) {
	if left, err := ship.AnyLeftOn(l.Repo, notes, carrier); !left {
		return ship.Tally{}, err
	}
	if dial.IsRedirected(ctx, notes.Remotes[carrier]) {
		return ship.Tally{}, errors.New("the environment now points it at another host")
	}
	source, err := l.Dial(ctx, carrier, nil)
	if err != nil {
		return ship.Tally{}, err
	}
	return ship.Copy(ctx, source, home)
}

// pushFiles sends the files of a tip that has been pushed, and counts them. It may have brought the home a carrier's rows
// that no sync has delivered yet.
func pushFiles(ctx context.Context, l *laptop.Laptop, host *remote.Client, tip chunk.Hash) (int, error) {
	if host.AtHome() && !l.Repo.Files.IsUnused() {
		_ = standby.Learn(ctx, l) // so that a new standby is owed the files too. What fails here stops those as well
	}
	sent, err := attached.Push(ctx, host, tip)
	if err != nil || !host.AtHome() {
		return sent, err
	}
	notes, err := l.Repo.Metadata()
	if err != nil {
		return sent, err
	}
	for _, name := range notes.RemotesThatAre(repo.Carrier) {
		if stored := notes.Remotes[name]; stored.Branches == stored.Delivered {
			continue
		}
		copied, err := copyFilesLeft(ctx, l, notes, name, host)
		sent += copied.Files
		if err != nil {
			return sent, fmt.Errorf("%w: %s has files that the survey's home may lack: %s", attached.ErrFilesUnsent, name, err.Error())
		}
	}
	return sent, nil
}
