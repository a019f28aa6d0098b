package ship

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/progress"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/transfer"
	"tabletrail/internal/repo"
)

// errVoid means that cleanup has raised the floor over a shipment, or that a piece is damaged, so that no swap will name it.
var errVoid = errors.New("cleanup has voided the shipment")

// errNotBegun means that the host has nothing of a shipment that an earlier command planned, perhaps for a wider link.
var errNotBegun = errors.New("the shipment was never begun")

// An upload puts one shipment on the host.
type upload struct {
	format.Shipment
	client *remote.Client
	files  []value.File
	list   []byte
	task   *progress.Task
	// lookedAt is when its last listing began, by the wall clock.
	lookedAt time.Time
}

func (s *sender) newUpload(name format.FileName, files []value.File) *upload {
	u := &upload{client: s.client, files: files, task: s.task}
	u.Shipment, u.list = format.NewShipment(name, files)
	n, err := s.repo.Metadata()
	if err != nil || s.isForHome(n, files) {
		u.Kind = format.ForHome
	}
	return u
}

// isForHome reports whether some files are to be carried on. A standby mostly gets those that the home has.
func (s *sender) isForHome(n *repo.Metadata, files []value.File) bool {
	stored := n.Remotes[s.client.Name]
	if !stored.Standby {
		return stored.Role == repo.Carrier
	}
	lacking, err := countLacking(each(files), atHome(s.repo, n))
	return lacking.Files > 0 || err != nil
}

// mostRounds bounds how often pieces are sent that a listing then lacks.
const mostRounds = 3

// run returns once a listing shows all of the shipment. An answer to an upload is not enough, since it may be days old,
// and the host may have been restored since.
func (u *upload) run(ctx context.Context, begun bool) (err error) {
	var found holdings
	if begun {
		found, err = u.takeStock(ctx)
	}
	for round := 0; err == nil && !found.isWhole(u.Shipment); round++ {
		switch {
		case round == mostRounds:
			return errors.New("the host doesn't list the files that it has taken")
		case !found.list:
			err = u.client.Bucket.Put(ctx, u.List.ListName(), u.list)
		}
		if err == nil {
			err = u.putPieces(ctx, found)
		}
		if err == nil {
			found, err = u.look(ctx)
		}
	}
	return err
}

// takeStock is look for a shipment that an earlier command began. It fails if that is not worth going on with.
func (u *upload) takeStock(ctx context.Context) (holdings, error) {
	found, err := u.look(ctx)
	if err != nil {
		return found, err
	}
	u.client.Link.Distrust()
	u.task.Skip(found.bytes(u.Shipment))
	switch {
	case !found.list && len(found.pieces) == 0:
		return found, errNotBegun
	case !found.mayBecomeWhole(u.Shipment):
		return found, errVoid
	default:
		return found, nil
	}
}

// confirm sends again whatever a restore has taken between the last listing and the swap that named the shipment.
func (u *upload) confirm(ctx context.Context) error {
	if time.Since(u.lookedAt).Abs() < u.client.Freshness() {
		return nil
	}
	found, err := listShipment(ctx, u.client.Bucket, u.Shipment)
	if err != nil || found.isWhole(u.Shipment) {
		return err
	}
	if _, err := u.client.ReadManifest(ctx); err != nil { // which fails if that swap is lost too
		return err
	}
	if err := u.client.Bucket.Put(ctx, u.List.ListName(), u.list); err != nil {
		return err
	}
	return u.putPieces(ctx, found)
}

// look reads the manifest, and lists the shipment.
func (u *upload) look(ctx context.Context) (holdings, error) {
	u.lookedAt = time.Now().Round(0)
	reading := async.Start(func() (*remote.View, error) { return u.client.ReadManifest(ctx) })
	found, listErr := listShipment(ctx, u.client.Bucket, u.Shipment)
	v, err := reading.Wait()
	switch {
	case err != nil:
		return found, err
	case !u.Nameable(v.Manifest):
		return found, errVoid
	default:
		return found, listErr
	}
}

// abandon writes a void shipment's list again. Cleanup may have taken it while pieces were still arriving, and finds
// those by the list alone.
func (u *upload) abandon(ctx context.Context) {
	if err := u.client.Bucket.Put(ctx, u.List.ListName(), u.list); err != nil {
		u.client.Options.Trace("leaving %s to cleanup: %v", u.List.ListName(), err)
	}
}

// holdings are what a host has of a shipment.
type holdings struct {
	list   bool
	pieces map[string]transfer.File
}

func listShipment(ctx context.Context, b bucket.Bucket, s format.Shipment) (h holdings, err error) {
	reading := async.Start(func() (bucket.Object, error) {
		return b.Get(ctx, s.List.ListName(), bucket.GetOptions{Length: 1})
	})
	listing, err := b.List(ctx, s.List.PiecesPrefix())
	list, listErr := reading.Wait()
	if err == nil && !errors.Is(listErr, bucket.ErrNotFound) {
		err = listErr
	}
	h = holdings{list: listErr == nil && list.Size == s.List.Size, pieces: map[string]transfer.File{}}
	for _, f := range transfer.Gather(listing.Files) {
		h.pieces[f.Name] = f
	}
	return h, err
}

func (h holdings) piece(s format.Shipment, piece int64) transfer.File {
	name := s.List.PieceName(piece)
	if f, ok := h.pieces[name]; ok {
		return f
	}
	return transfer.Absent(name)
}

func (h holdings) has(s format.Shipment, piece int64) bool {
	return h.piece(s, piece).Is(s.SizeOfPiece(piece))
}

func (h holdings) bytes(s format.Shipment) (n int64) {
	for piece := range s.Pieces() {
		n += h.piece(s, piece).Size
	}
	return n
}

func (h holdings) mayBecomeWhole(s format.Shipment) bool {
	for piece := range s.Pieces() {
		if !h.piece(s, piece).MayBecome(s.SizeOfPiece(piece)) {
			return false
		}
	}
	return true
}

func (h holdings) isWhole(s format.Shipment) bool {
	for piece := range s.Pieces() {
		if !h.has(s, piece) {
			return false
		}
	}
	return h.list
}

// piecesAtOnce bounds the pieces in memory. The link decides how many of them are on their way.
const piecesAtOnce = 24

// putPieces uploads what the host lacks of them.
func (u *upload) putPieces(ctx context.Context, found holdings) (err error) {
	bytes := &concatenation{ctx: ctx, store: u.client.Repo.Files, files: u.files}
	defer bytes.close()
	group, sending := errgroup.WithContext(ctx)
	group.SetLimit(piecesAtOnce)
	for piece := int64(0); piece < u.Pieces() && err == nil && sending.Err() == nil; piece++ {
		if found.has(u.Shipment, piece) {
			_, err = io.CopyN(io.Discard, bytes, u.SizeOfPiece(piece))
			continue
		}
		data := make([]byte, u.SizeOfPiece(piece))
		if _, err = io.ReadFull(bytes, data); err == nil {
			group.Go(func() error { return u.client.Link.Put(sending, found.piece(u.Shipment, piece), data, u.task.Add) })
		}
	}
	return cmp.Or(group.Wait(), err, context.Cause(ctx))
}

// A concatenation reads files end to end.
type concatenation struct {
	ctx   context.Context
	store *filestore.Store
	files []value.File
	open  *filestore.Reader
}

func (c *concatenation) Read(b []byte) (n int, err error) {
	for n == 0 && err == nil {
		if c.open == nil && len(c.files) == 0 {
			return 0, io.EOF
		}
		if c.open == nil {
			if c.open, err = c.store.Open(c.ctx, c.files[0]); err != nil {
				return 0, err
			}
			c.files = c.files[1:]
		}
		if n, err = c.open.Read(b); errors.Is(err, io.EOF) {
			c.close()
			err = nil
		}
	}
	return n, err
}

func (c *concatenation) close() {
	if c.open != nil {
		_ = c.open.Close() // it was only read
		c.open = nil
	}
}
