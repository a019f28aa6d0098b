package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/transfer"
	"tabletrail/internal/storage/chunk"
)

var errChecksum = errors.New("does not match its checksum")

// A source is bytes on the host whose digest is known.
type source struct {
	name string
	transfer.Extent
	sum format.Digest
	// joined is set for a joined file.
	joined bool
	// isPart is set for a Part. That has no digest, and is outside the budget, since no sync waits beside it.
	isPart bool
}

func sourceOf(f format.File) source {
	return source{name: f.String(), Extent: transfer.Extent{Offset: f.Offset, Size: f.Size}, sum: f.Sum}
}

// key names the pieces that are kept of a source. Another file with the same bytes has another key, since a download
// must also show that the host has this one.
func (s source) key() format.Digest { return format.Checksum(fmt.Append(nil, s.name, s.Offset, s.sum)) }

// A downloaded pack is what PutLeaves left of it.
type downloaded struct {
	linked linkedChunks
	err    error
}

// DownloadAll reads packs ahead, as far as the window allows. Each call of next returns what PutLeaves left of one.
func (client *Client) DownloadAll(ctx context.Context, files []format.File) (next func() ([][]byte, error), stop func()) {
	packs := make([]source, len(files))
	for i, f := range files {
		packs[i] = sourceOf(f)
	}
	return client.downloadAll(ctx, packs, func(source, downloaded) {})
}

// downloadAll is DownloadAll that also shows each result to arrived, as soon as it is there.
func (client *Client) downloadAll(ctx context.Context, packs []source, arrived func(source, downloaded)) (next func() ([][]byte, error), stop func()) {
	if len(packs) == 0 {
		return nil, func() {}
	}
	results := make([]chan downloaded, len(packs))
	for i := range packs {
		results[i] = make(chan downloaded, 1)
	}
	task := progress.Start(ctx, "downloading", progress.Bytes, totalSize(packs))
	ctx, cancel := context.WithCancel(bucket.CanWait(ctx))
	var running sync.WaitGroup
	running.Go(func() {
		for _, i := range startingOrder(packs) {
			s := packs[i]
			if err := client.window.admit(ctx, s.Size); err != nil {
				results[i] <- downloaded{err: err}
				continue
			}
			started := make(chan struct{})
			if i+1 < len(packs) && packs[i+1].Size > usualPiece && !packs[i+1].joined {
				running.Go(func() { client.Link.LookAhead(ctx, packs[i+1].name, packs[i+1].Extent, started) })
			}
			wait := client.startUnlessRecent(ctx, s, task)
			close(started)
			running.Go(func() {
				r := client.unpackDownload(s, wait)
				arrived(s, r)
				results[i] <- r
			})
		}
	})
	taken := 0
	next = func() ([][]byte, error) {
		r := <-results[taken]
		client.window.change(func() { client.window.bytes -= packs[taken].Size })
		taken++
		if r.err != nil {
			return nil, r.err
		}
		return r.linked.load(client.Repo.Store)
	}
	return next, func() {
		cancel()
		running.Wait()
		task.End()
		client.window.change(func() { client.window.bytes = 0 })
	}
}

// headStart is by how many bytes of large downloads the small ones that follow them start earlier.
const headStart = 768 << 10

// startingOrder returns the positions of packs in the order in which they are asked for. The small ones at the end go a
// little early, since they need new connections, and the link would idle while those open.
func startingOrder(packs []source) []int {
	order := make([]int, len(packs))
	for i := range order {
		order[i] = i
	}
	small := len(packs)
	for small > 0 && packs[small-1].Size <= leastPiece && len(packs)-small < MostRequests {
		small--
	}
	passed := small
	for passed > 0 && totalSize(packs[passed-1:small]) <= headStart && packs[passed-1].Size > leastPiece {
		passed--
	}
	return slices.Concat(order[:passed], order[small:], order[passed:small])
}

func totalSize(sources []source) (size int64) {
	for _, s := range sources {
		size += s.Size
	}
	return size
}

// unpackDownload waits for a pack that the window has admitted, and stores its leaves.
func (client *Client) unpackDownload(s source, wait func() ([]byte, error)) downloaded {
	data, err := wait()
	client.window.change(func() { client.window.requests-- })
	if err != nil {
		return downloaded{err: err}
	}
	client.recent.add(s.sum, data)
	linked, err := client.unpack(data, "pack "+s.name, func(chunk.Hash) {})
	return downloaded{linked, err}
}

// Download reads a file, and checks it against its digest.
func (client *Client) Download(ctx context.Context, f format.File) ([]byte, error) {
	return client.startDownload(ctx, sourceOf(f), new(progress.Task))()
}

// DownloadJoined is Download for a joined file.
func (client *Client) DownloadJoined(ctx context.Context, j format.Joined) ([]byte, error) {
	return client.startDownload(ctx, joinedSource(j), new(progress.Task))()
}

// startUnlessRecent is startDownload, but for a joined file that the laptop has just made or read.
func (client *Client) startUnlessRecent(ctx context.Context, s source, task *progress.Task) (wait func() ([]byte, error)) {
	data := client.recent.get(s.sum)
	if data == nil || !s.joined {
		return client.startDownload(ctx, s, task)
	}
	task.Skip(s.Size)
	return func() ([]byte, error) { return data, nil }
}

// startDownload returns once the link has room for all of s, so that downloads end about in the order in which they
// start. The caller must then call wait.
func (client *Client) startDownload(ctx context.Context, s source, task *progress.Task) (wait func() ([]byte, error)) {
	arrive := client.pieces.start(ctx, s, task)
	return func() ([]byte, error) {
		data, err := s.check(arrive())
		if !errors.Is(err, errChecksum) && !errors.Is(err, bucket.ErrNotFound) {
			return data, err
		}
		// One answer of a link or a proxy proves no damage, and neither does a piece that was kept of one.
		if client.pieces.kept.drop(s.key()) || !s.joined {
			return s.check(client.pieces.start(ctx, s, new(progress.Task))())
		}
		return data, err
	}
}

func (s source) matches(data []byte) bool { return format.Checksum(data) == s.sum }

// check passes on the result of a download, unless it is not what the digest says.
func (s source) check(data []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	if !s.matches(data) {
		return nil, format.Damagef("%w: %s on the host %w, in the %d bytes from %d", chunk.ErrCorrupt, s.name, errChecksum, s.Size, s.Offset)
	}
	return data, nil
}
