package sim

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// checkBadDisk has a laptop's disk go bad under work that no host has. Each command checks that the work is still there.
func (c *chaos) checkBadDisk(l *Laptop, r *rand.Rand) {
	l.dieInFailedSync()
	c.Check(l.Commit(Visit{Count: 1}))
	head := l.Head()
	l.PowerCut(r.Uint64N(3))
	c.Check(l.Collect())

	fsys := l.disk.Process()
	c.Check(spoilPackOf(fsys, head, r))
	mended, err := repo.Mend(c.ctx, "/", repo.Options{FS: fsys})
	c.Check(errors.Join(err, mended.Lost, l.Collect(), l.Collect()))
	c.Check(l.run("local verify", func(ctx context.Context, p *process) error {
		found, err := p.repo.Verify(ctx)
		return errors.Join(append(found.Damage, err)...)
	}))
	if now := l.Head(); now != head {
		c.Failf("a bad disk took %s from %s to %s", l.Name, head.Short(), now.Short())
	}
}

// dieInFailedSync runs a command whose disk fails to sync its update, and which is killed before it can react.
func (l *Laptop) dieInFailedSync() {
	_ = l.run("config", func(_ context.Context, p *process) error {
		defer p.fs.Kill()
		return p.repo.ChangeMetadata(func(n *repo.Metadata) error {
			p.fs.FailAt(2)
			p.fs.CrashAt(3)
			n.Config["user.email"] = "doomed@example.org"
			return nil
		})
	})
}

// spoilPackOf damages the pack that has a chunk, in a way that leaves each record at most one wrong bit.
func spoilPackOf(fsys *crashfs.FS, h chunk.Hash, r *rand.Rand) error {
	const flagsAt, sector = chunk.HashSize + 8, 512
	dir := repo.StoreDir(must.Get(filepath.Abs("/")))
	for _, name := range must.Get(fsys.ReadDir(dir)) {
		if filepath.Ext(name) != ".pack" {
			continue
		}
		path := filepath.Join(dir, name)
		data := must.Get(disk.ReadFile(fsys, path))
		entry := bytes.LastIndex(data, append(h[:], 0, 0, 0, 0)) // the offset that follows is small
		if entry < 0 {
			continue
		}
		switch kind := r.IntN(4); {
		case kind == 0:
			data[r.IntN(len(data))] ^= 1 << r.IntN(8)
		case kind == 1:
			data = data[:entry]
		case kind == 2 && entry+sector < len(data):
			return fsys.Spoil(path, entry+sector)
		default:
			data[entry+flagsAt] ^= 0x80
		}
		return disk.WriteAtomic(fsys, path, data)
	}
	return errors.New("no pack has the last commit")
}
