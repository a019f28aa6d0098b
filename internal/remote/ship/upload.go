package ship

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/progress"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// errVoid means that cleanup has raised the floor over a shipment, so that no swap will name it.
var errVoid = errors.New("cleanup has voided the shipment")

// An upload puts one shipment on the host.
type upload struct {
	format.Shipment
	client *remote.Client
	files  []value.File
	list   []byte
	task   *progress.Task
}

func (s *sender) newUpload(name format.FileName, files []value.File) *upload {
	u := &upload{client: s.client, files: files, task: s.task}
	u.Shipment, u.list = format.NewShipment(name, files)
	n, err := s.repo.Metadata()
	if err != nil || n.Remotes[s.client.Name].Role == repo.Carrier {
		u.Kind = format.ForHome
	}
	return u
}

// mostRounds bounds how often pieces are sent that a listing then lacks.
const mostRounds = 3

// run returns once a listing shows all of the shipment. An answer to an upload is not enough, since it may be days old,
// and the host may have been restored since.
func (u *upload) run(ctx context.Context, begun bool) error {
	var found holdings
	for round := 0; ; round++ {
		var err error
		if begun || round > 0 {
			if found, err = u.look(ctx); err != nil {
				return err
			}
		}
		if begun && round == 0 {
			u.task.Add(found.bytes(u.Shipment))
		}
		switch {
		case found.isWhole(u.Shipment):
			return nil
		case round == mostRounds:
			return errors.New("the host doesn't list the files that it has taken")
		case !found.list:
			err = u.client.Bucket.Put(ctx, u.List.ListName(), u.list)
		}
		if err == nil {
			err = u.putPieces(ctx, found)
		}
		if err != nil {
			return err
		}
	}
}

// look reads the manifest, and lists the shipment.
func (u *upload) look(ctx context.Context) (holdings, error) {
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
	list  bool
	sizes map[string]int64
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
	h = holdings{list: listErr == nil && list.Size == s.List.Size, sizes: map[string]int64{}}
	for _, f := range listing.Files {
		h.sizes[f.Name] = f.Size
	}
	return h, err
}

func (h holdings) has(s format.Shipment, piece int64) bool {
	return h.sizes[s.List.PieceName(piece)] == s.SizeOfPiece(piece)
}

func (h holdings) bytes(s format.Shipment) (n int64) {
	for piece := range s.Pieces() {
		if h.has(s, piece) {
			n += s.SizeOfPiece(piece)
		}
	}
	return n
}

func (h holdings) isWhole(s format.Shipment) bool { return h.list && h.bytes(s) == s.Bytes }

// putPieces uploads those that the host lacks.
func (u *upload) putPieces(ctx context.Context, found holdings) error {
	bytes := &concatenation{ctx: ctx, store: u.client.Repo.Files, files: u.files}
	defer bytes.close()
	f := newFlight(ctx)
	var err error
	for piece := int64(0); piece < u.Pieces() && err == nil; piece++ {
		if found.has(u.Shipment, piece) {
			_, err = io.CopyN(io.Discard, bytes, u.SizeOfPiece(piece))
			continue
		}
		data := make([]byte, u.SizeOfPiece(piece))
		if _, err = io.ReadFull(bytes, data); err != nil {
			break
		}
		err = f.start(func(ctx context.Context) error {
			defer u.task.Add(int64(len(data)))
			return u.client.Bucket.Put(ctx, u.List.PieceName(piece), data)
		})
	}
	return cmp.Or(f.wait(), err)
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

// A flight runs uploads side by side: enough to fill the link, and so few that a cut loses a second or two, or two
// pieces on a slow link.
type flight struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	ended  chan time.Duration
	// Up to width are in the air. Their starts are spread out, so that they don't all end at once and idle the link.
	flying, width int
	took          time.Duration
	last          time.Time
}

const (
	leastWidth = 2
	mostWidth  = 24
	// A flight widens while a piece takes less than quickPiece, and narrows if it takes twice that.
	quickPiece = time.Second
)

func newFlight(ctx context.Context) *flight {
	f := &flight{ended: make(chan time.Duration, mostWidth), width: leastWidth}
	f.ctx, f.cancel = context.WithCancelCause(ctx)
	return f
}

func (f *flight) start(put func(context.Context) error) error {
	for f.flying >= f.width || len(f.ended) > 0 {
		f.land()
	}
	if f.flying > 0 {
		_ = async.Sleep(f.ctx, time.Until(f.last.Add(f.took/time.Duration(4*f.width)))) // its error is the next line's
	}
	if f.ctx.Err() != nil {
		return context.Cause(f.ctx)
	}
	began := time.Now()
	f.last = began
	f.flying++
	go func() {
		if err := put(f.ctx); err != nil {
			f.cancel(err)
		}
		f.ended <- time.Since(began)
	}()
	return nil
}

func (f *flight) land() {
	f.took = <-f.ended
	f.flying--
	if f.took < quickPiece {
		f.width = min(f.width+1, mostWidth)
	} else if f.took > 2*quickPiece {
		f.width = max(f.width-1, leastWidth)
	}
}

func (f *flight) wait() error {
	for f.flying > 0 {
		f.land()
	}
	defer f.cancel(nil)
	return context.Cause(f.ctx)
}
