package ship

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// shipmentBytes is the size from which a shipment takes no more files. Cleanup may void one that is left unfinished,
// and no colleague can read any of it until it is whole. But each takes a swap.
const shipmentBytes = 32 << 20

// listedBytes is about what each file adds to a shipment's list.
const listedBytes = 36

// Sent is what Send did.
type Sent struct {
	// Saved are the files that it had the log name, and Left those that the host still lacks.
	Saved, Left Tally
	// MetLosses says that the laptop has just learnt that the host may have lost files.
	MetLosses bool
}

// A sender sends files to one host.
type sender struct {
	client *remote.Client
	repo   *repo.Repo
	task   *progress.Task
	Sent
	// batch is the next shipment's files.
	batch []value.File
	bytes int64
	// unreadable is why the first file was passed over that the laptop no longer has whole.
	unreadable error
}

// Send sends the files that the laptop owes for tip, whose rows must be saved on the host, and for other work that has
// left. It goes on where an earlier call was cut. The client must have read the manifest. left, unless it is nil, is
// told how many files there are to send, if any. The error is nil only if none are left.
func Send(ctx context.Context, client *remote.Client, tip chunk.Hash, left func(Tally)) (Sent, error) {
	r := client.Repo
	n, err := r.Metadata()
	if err != nil || !MaySend(n, client.Name) {
		return Sent{}, err
	}
	s := &sender{client: client, repo: r}
	if s.Left, err = Unsent(r, n, client.Name, tip); err != nil {
		return s.Sent, err
	}
	unlock, err := r.LockFiles(ctx)
	if err != nil {
		return s.Sent, err
	}
	defer unlock()
	err = s.sendDue(ctx, tip, left)
	if disk.IsFull(err) && r.FreeSpareRoom() { // the rows may have taken the last of the disk
		s = &sender{client: client, repo: r, Sent: s.Sent}
		err = s.sendDue(ctx, tip, nil)
	}
	if err == nil {
		err = s.unreadable
	}
	if failure := settle(context.WithoutCancel(ctx), r); failure != nil {
		client.Options.Trace("moving sent files to the cache: %v", failure) // they are safe, and the next sync tries again
	}
	return s.Sent, err
}

// MaySend reports whether Send could have anything to do. It is cheap.
func MaySend(n *repo.Metadata, name string) bool {
	return !n.Owed.IsZero() || len(n.Remotes[name].LostShipments) > 0
}

func (s *sender) sendDue(ctx context.Context, tip chunk.Hash, left func(Tally)) error {
	if err := s.prepare(ctx); err != nil {
		return err
	}
	n, err := s.repo.Metadata()
	if err != nil {
		return err
	}
	if s.Left, err = Unsent(s.repo, n, s.client.Name, tip); err != nil {
		return err
	}
	if s.Left.Files > 0 && left != nil {
		left(s.Left)
	}
	s.task = progress.Start(ctx, "sending files", progress.Bytes, s.Left.Bytes)
	defer s.task.End()
	if err := s.resume(ctx, n); err != nil {
		return err
	}
	if n, err = s.repo.Metadata(); err != nil {
		return err
	}
	err = sift(due(s.repo, n, tip), itself, soundOn(s.repo, n, s.client.Name), func(f value.File, has bool) error {
		if has {
			return nil
		}
		return s.add(ctx, f)
	})
	if err == nil {
		err = s.flush(ctx)
	}
	if err == nil && s.unreadable == nil {
		s.Left = Tally{}
	}
	return err
}

// prepare brings up to date what the laptop knows of the host's files, and what it owes.
func (s *sender) prepare(ctx context.Context) error {
	client := s.client
	recent, err := client.ShipmentsAfter(ctx, client.Current(), client.Mirror.Fetched.Generation)
	if err == nil {
		err = client.NoteShipments(recent...)
	}
	if err != nil {
		return err
	}
	s.MetLosses, err = meetLosses(ctx, client)
	return err
}

// add puts a file in the next shipment, and sends that once it is full.
func (s *sender) add(ctx context.Context, f value.File) error {
	if ok, err := s.isWhole(ctx, f); !ok {
		return err
	}
	s.batch = append(s.batch, f)
	s.bytes += f.Size
	if s.bytes < shipmentBytes && len(s.batch) < s.mostFiles() {
		return nil
	}
	return s.flush(ctx)
}

// mostFiles returns how many a shipment may have, given that its list goes in one request.
func (s *sender) mostFiles() int {
	return int(min(format.MostShipped, s.client.Link.WholeSize()/listedBytes))
}

func (s *sender) isWhole(ctx context.Context, f value.File) (bool, error) {
	r, err := s.repo.Files.Open(ctx, f)
	if errors.Is(err, filestore.ErrAbsent) || errors.Is(err, filestore.ErrDamaged) {
		s.unreadable = cmp.Or(s.unreadable, fmt.Errorf("%w. Attach the original again, or give it up with a repair of this laptop", err))
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, r.Close()
}

func (s *sender) flush(ctx context.Context) error {
	files := s.batch
	s.batch, s.bytes = nil, 0
	if len(files) == 0 {
		return nil
	}
	return s.ship(ctx, files)
}

// A plan is a shipment that has been begun. The laptop keeps it until the log names it, so that it can go on.
type plan struct {
	Identity format.ID
	Name     format.FileName
	// Cells are the files, in order.
	Cells []string
}

func planRecord(remoteName string) string { return "shipment/" + remoteName }

// mostVoids is how often cleanup may void the same files before a command gives up.
const mostVoids = 3

// ship sends some files under a new name, and again if cleanup voids that.
func (s *sender) ship(ctx context.Context, files []value.File) error {
	p := plan{Identity: s.client.Identity}
	for _, f := range files {
		p.Cells = append(p.Cells, string(f.Value().Bytes()))
	}
	for range mostVoids {
		p.Name = format.FileName{Epoch: s.client.Current().Epoch, ID: s.client.NewID()}
		err := s.repo.ChangeMetadata(func(n *repo.Metadata) error { return n.Remember(planRecord(s.client.Name), p) })
		if err == nil {
			err = s.complete(ctx, s.newUpload(p.Name, files), false)
		}
		if !errors.Is(err, errVoid) {
			return err
		}
		s.task.Grow(totalOf(files).Bytes)
	}
	return remote.BusyError("cleanup keeps removing the upload before it is whole: give cleanup a grace that is longer than an upload takes")
}

func totalOf(files []value.File) (t Tally) {
	for _, f := range files {
		t.Add(f)
	}
	return t
}

// resume completes the shipment that an earlier call began, if that is still of use.
func (s *sender) resume(ctx context.Context, n *repo.Metadata) error {
	var p plan
	if found, err := n.Recall(planRecord(s.client.Name), &p); !found {
		return err
	}
	files, usable, err := s.filesOf(ctx, n, p)
	if err != nil {
		return err
	}
	if usable {
		err = s.complete(ctx, s.newUpload(p.Name, files), true)
	}
	if err != nil && !errors.Is(err, errVoid) && !errors.Is(err, errNotBegun) {
		return err
	}
	return s.forgetPlan()
}

// filesOf returns a plan's files, and reports whether the host lacks some and the laptop has them all.
func (s *sender) filesOf(ctx context.Context, n *repo.Metadata, p plan) (files []value.File, usable bool, err error) {
	for _, cell := range p.Cells {
		f, _ := value.FileOf(value.Text(cell)) // if it is none, the laptop doesn't have it
		files = append(files, f)
	}
	lacking, err := countLacking(each(files), soundOn(s.repo, n, s.client.Name))
	if err != nil || lacking.Files == 0 || p.Identity != s.client.Identity {
		return nil, false, err
	}
	for _, f := range files {
		r, err := s.repo.Files.Open(ctx, f)
		if err != nil {
			return nil, false, context.Cause(ctx)
		}
		_ = r.Close() // it was only read
	}
	return files, true, nil
}

func each(files []value.File) iter.Seq2[value.File, error] {
	return func(yield func(value.File, error) bool) {
		for _, f := range files {
			if !yield(f, nil) {
				return
			}
		}
	}
}

func (s *sender) forgetPlan() error {
	return s.repo.ChangeMetadata(func(n *repo.Metadata) error {
		n.Forget(planRecord(s.client.Name))
		return nil
	})
}

// complete uploads what the host lacks of a shipment, and has the log name it.
func (s *sender) complete(ctx context.Context, u *upload, begun bool) error {
	err := u.run(ctx, begun)
	if err == nil {
		err = name(ctx, s.client, u.Shipment)
	}
	if err == nil {
		err = u.confirm(ctx)
	}
	if errors.Is(err, errVoid) {
		u.abandon(ctx)
	}
	if err != nil {
		return err
	}
	s.Saved.addShipment(u.Shipment)
	s.Left = Tally{Files: max(s.Left.Files-len(u.Keys), 0), Bytes: max(s.Left.Bytes-u.Bytes, 0)}
	if err := s.client.NoteShipments(u.Shipment); err != nil {
		return err
	}
	return s.repo.ChangeMetadata(func(n *repo.Metadata) error {
		n.Forget(planRecord(s.client.Name))
		return markLacking(n, s.client.Name, u.Keys, false)
	})
}

// sendAgain sends some files that the laptop has, whatever the host is known to have.
func sendAgain(ctx context.Context, client *remote.Client, files []value.File) error {
	unlock, err := client.Repo.LockFiles(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	s := &sender{client: client, repo: client.Repo, task: progress.Start(ctx, "sending files", progress.Bytes, totalOf(files).Bytes)}
	defer s.task.End()
	for _, f := range files {
		if err := s.add(ctx, f); err != nil {
			return err
		}
	}
	return cmp.Or(s.flush(ctx), s.unreadable, settle(ctx, client.Repo))
}
