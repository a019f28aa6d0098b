package age

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
)

// A quickHost is a folder host for one writer. It never waits for the disk, and keeps the manifest in memory until flush.
type quickHost struct {
	bucket.Bucket
	dir string

	mu       sync.Mutex
	manifest []byte
	swaps    int
}

func (h *quickHost) Put(_ context.Context, name string, data []byte) error {
	path := filepath.Join(h.dir, filepath.FromSlash(name))
	err := os.WriteFile(path, data, 0o666)
	if errors.Is(err, fs.ErrNotExist) && os.MkdirAll(filepath.Dir(path), 0o777) == nil {
		return os.WriteFile(path, data, 0o666)
	}
	return err
}

func (h *quickHost) Swap(_ context.Context, _ string, _ bucket.Version, data []byte) (bucket.Version, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.manifest = data
	h.swaps++
	return h.version(), nil
}

func (h *quickHost) version() bucket.Version { return bucket.Version(fmt.Sprint(h.swaps)) }

func (h *quickHost) Get(ctx context.Context, name string, o bucket.GetOptions) (bucket.Object, error) {
	h.mu.Lock()
	latest := bucket.Object{Data: h.manifest, Size: int64(len(h.manifest)), Version: h.version(), Now: time.Now()}
	h.mu.Unlock()
	if name != format.ManifestName || latest.Data == nil {
		return h.Bucket.Get(ctx, name, o)
	}
	return latest, nil
}

// flush writes the manifest.
func (h *quickHost) flush() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.manifest == nil {
		return nil
	}
	return h.Put(context.Background(), format.ManifestName, h.manifest)
}
