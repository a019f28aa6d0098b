// Package single is the stand-in host on one machine: a host.Store with one file
// for each object, and a catalog in memory that is read from the files at the start.
package single

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/host"
	"tabletrail/internal/host/folder"
)

const format = "tabletrail bucket 1"

// readAtOnce is the size up to which an object's file is closed before its bytes are sent. Some file systems on Windows
// can't replace an open file, and a manifest is replaced while others read it.
const readAtOnce = 256 << 10

// A Store implements host.Store on one folder.
type Store struct {
	folder  *folder.Folder
	catalog *host.Catalog
	// A name's lock is held from checking a condition until the file and the
	// catalog agree again.
	locks [1 << 12]sync.RWMutex
}

// Open opens the store in dir, making it if dir is empty or missing.
func Open(dir string) (*Store, error) {
	f, err := folder.Open(dir, format)
	if err != nil {
		return nil, err
	}
	s := &Store{folder: f, catalog: host.NewCatalog()}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", dir, err), f.Close())
	}
	return s, nil
}

func (s *Store) load() error {
	shards := folder.Shards()
	if err := s.folder.MakeDirs("objects", shards); err != nil {
		return err
	}
	var group errgroup.Group
	for _, shard := range shards {
		group.Go(func() error { return s.loadShard("objects/" + shard) })
	}
	return group.Wait()
}

func (s *Store) loadShard(dir string) error {
	files, err := fs.ReadDir(s.folder.FS(), dir)
	if err != nil {
		return err
	}
	for _, entry := range files {
		name := path.Join(dir, entry.Name())
		o, err := readTrailer(s.folder, name)
		if file, _ := s.locate(o.Name); err == nil && file != name {
			err = errDamaged
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		s.catalog.Set(o)
	}
	// A process that was killed may have left a rename that is not yet durable.
	return s.folder.SyncDir(dir)
}

// Close releases the folder.
func (s *Store) Close() error { return s.folder.Close() }

// Gauges implements host.Store.
func (s *Store) Gauges() []host.Gauge { return s.catalog.Gauges() }

// locate names a file by the hash of its object's name, so no name is ever a path.
func (s *Store) locate(name string) (file string, lock *sync.RWMutex) {
	sum := sha256.Sum256([]byte(name))
	id := hex.EncodeToString(sum[:])
	return "objects/" + id[:1] + "/" + id, &s.locks[int(sum[0])<<4|int(sum[1]>>4)]
}

// Put implements host.Store.
func (s *Store) Put(_ context.Context, o host.Object, body io.Reader, cond host.Condition) (host.Object, error) {
	draft, err := s.folder.NewDraft()
	if err != nil {
		return o, err
	}
	defer draft.Discard()
	if o.Size, o.ETag, err = draft.Fill(body); err != nil {
		return o, err
	}
	if err := cond.Check(s.catalog.Get(o.Name)); err != nil {
		return o, err // spares the loser of a race its sync
	}
	o.Modified = time.Now().UnixMilli()
	if err := writeTrailer(draft, o); err != nil {
		return o, err
	}
	if err := draft.Seal(); err != nil {
		return o, err
	}

	file, lock := s.locate(o.Name)
	lock.Lock()
	defer lock.Unlock()
	if err := cond.Check(s.catalog.Get(o.Name)); err != nil {
		return o, err
	}
	err = draft.Publish(file)
	if draft.Named() {
		s.catalog.Set(o)
	}
	return o, err
}

// Delete implements host.Store.
func (s *Store) Delete(_ context.Context, name string, cond host.Condition) error {
	file, lock := s.locate(name)
	lock.Lock()
	defer lock.Unlock()
	o, exists := s.catalog.Get(name)
	if err := cond.Check(o, exists); err != nil || !exists {
		return err
	}
	if err := s.folder.Remove(file); err != nil {
		return err
	}
	defer s.catalog.Remove(name)
	return s.folder.SyncDir(path.Dir(file))
}

// Stat implements host.Store.
func (s *Store) Stat(_ context.Context, name string) (host.Object, error) {
	return s.catalog.Stat(name)
}

// Open implements host.Store.
func (s *Store) Open(_ context.Context, o host.Object, offset, length int64) (io.ReadCloser, error) {
	file, lock := s.locate(o.Name)
	lock.RLock()
	defer lock.RUnlock()
	if current, _ := s.catalog.Get(o.Name); current != o {
		return nil, host.ErrReplaced
	}
	f, err := s.folder.Open(file)
	if err != nil {
		return nil, err
	}
	body := io.NewSectionReader(f, offset, length)
	if o.Size > readAtOnce {
		return struct {
			io.Reader
			io.Closer
		}{body, f}, nil
	}
	data := make([]byte, length)
	_, err = io.ReadFull(body, data)
	return io.NopCloser(bytes.NewReader(data)), errors.Join(err, f.Close())
}

// Check implements host.Checker.
func (s *Store) Check(ctx context.Context, o host.Object) error {
	body, err := s.Open(ctx, o, 0, o.Size)
	if err != nil {
		return err
	}
	defer body.Close()
	sum := md5.New()
	if _, err := io.Copy(sum, body); err != nil {
		return err
	}
	if hex.EncodeToString(sum.Sum(nil)) != o.ETag {
		file, _ := s.locate(o.Name)
		return fmt.Errorf("%s: %w", file, errDamaged)
	}
	return nil
}

// List implements host.Store.
func (s *Store) List(_ context.Context, q host.Query) (host.Page, error) {
	return s.catalog.List(q), nil
}
