package ship

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/transfer"
	"tabletrail/internal/storage/chunk"
)

// readAhead is how many pieces of one file are downloaded at once.
const readAhead = 6

// lastChance is how long a file's other pieces may still take, once one has found the host unreachable.
const lastChance = 3 * time.Second

// readList returns the files of a shipment, in order.
func readList(ctx context.Context, b bucket.Bucket, s format.Shipment) ([]value.File, error) {
	name := s.List.ListName()
	got, err := b.Get(ctx, name, bucket.GetOptions{Length: s.List.Size})
	if err == nil && format.Checksum(got.Data) != s.List.Sum { // one answer of a link or a proxy proves no damage
		got, err = b.Get(ctx, name, bucket.GetOptions{Length: s.List.Size})
	}
	if err != nil {
		return nil, asDamage(name, err)
	}
	if format.Checksum(got.Data) != s.List.Sum {
		return nil, format.Damagef("%w: %s does not match its checksum", chunk.ErrCorrupt, name)
	}
	return format.DecodeShipmentList(got.Data, s.List.FileName)
}

// asDamage is for a file that the log names, which cleanup never takes.
func asDamage(name string, err error) error {
	if errors.Is(err, bucket.ErrNotFound) {
		return format.Damagef("%w: %s is not on the host", chunk.ErrMissing, name)
	}
	return err
}

// copyRange writes a shipment's bytes between two offsets, in order.
func copyRange(ctx context.Context, client *remote.Client, s format.Shipment, w io.Writer, from, to int64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	read := func(name string, part transfer.Extent) (remote.Part, error) {
		got, err := readPart(ctx, client, name, part)
		if errors.Is(err, remote.ErrUnreachable) { // or each of the others would wait as long again, in turn
			time.AfterFunc(lastChance, func() { cancel(err) })
		}
		return got, orUnreachable(ctx, err)
	}
	var ahead []*async.Task[remote.Part]
	defer func() {
		cancel(nil)
		for _, task := range ahead {
			task.Join()
		}
	}()
	for from < to || len(ahead) > 0 {
		for from < to && len(ahead) < readAhead {
			name := s.List.PieceName(from / format.PieceSize)
			part := transfer.Extent{Offset: from % format.PieceSize}
			part.Size = min(format.PieceSize-part.Offset, to-from)
			from += part.Size
			ahead = append(ahead, async.Start(func() (remote.Part, error) { return read(name, part) }))
		}
		got, err := ahead[0].Wait()
		ahead = ahead[1:]
		if err == nil {
			_, err = w.Write(got.Data)
			got.Forget()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// orUnreachable returns a failure as it is, unless it came from giving up on a host that another download couldn't reach.
func orUnreachable(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, remote.ErrUnreachable) {
		return cause
	}
	return err
}

func readPart(ctx context.Context, client *remote.Client, name string, part transfer.Extent) (remote.Part, error) {
	got, err := client.DownloadPart(ctx, name, part)
	if err == nil && int64(len(got.Data)) != part.Size {
		got.Forget()
		return got, format.Damagef("%w: %s is cut short", chunk.ErrCorrupt, name)
	}
	return got, asDamage(name, err)
}

// A placed file is one of a shipment's, at its offset.
type placed struct {
	value.File
	offset int64
}

func placeAll(files []value.File) []placed {
	all := make([]placed, len(files))
	var offset int64
	for i, f := range files {
		all[i] = placed{f, offset}
		offset += f.Size
	}
	return all
}

// receive downloads one of a shipment's files into the laptop's store.
func receive(ctx context.Context, client *remote.Client, s format.Shipment, f placed, into filestore.Place) error {
	return receiveIn(ctx, client, client.Repo.Files, s, f, into)
}

func receiveIn(ctx context.Context, client *remote.Client, store *filestore.Store, s format.Shipment, f placed, into filestore.Place) error {
	err := store.Receive(ctx, into, f.File, func(w io.Writer, from int64) error {
		return copyRange(remote.Resumable(ctx), client, s, w, f.offset+from, f.offset+f.Size)
	})
	if errors.Is(err, filestore.ErrDamaged) {
		err = format.Damagef("%w: its bytes in %s don't match its hash", chunk.ErrCorrupt, s.List.PiecesPrefix())
	}
	if chunk.IsDamage(err) {
		return fmt.Errorf("%s %w on %s: %w", f.File, ErrSpoilt, client.Name, err)
	}
	return err
}
