package repo

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/progress"
)

// editLock is held by the one writer of the branches and the working set.
const editLock = "edit.lock"

// ErrBusy means that a write gave up on a transaction of the same program, which is doing nothing.
var ErrBusy = errors.New("this program has left a transaction open on the database: commit it or roll it back first")

// longestPause is how long a writer waits for such a transaction. It may be the writer's own, and then never ends.
const longestPause = 3 * time.Second

// pausedWriters holds, by folder, since when a writer of this program has done nothing. It is shared by all Repos,
// since a program may open one folder twice.
var pausedWriters sync.Map

type folder struct {
	fs   disk.FS
	path string
}

func (r *Repo) findFolder() folder {
	path, _ := filepath.Abs(r.Dir) // it fails only without a current folder
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	return folder{r.FS, path}
}

// PauseWriter says that the holder of the writer's lock does nothing until ResumeWriter.
func (r *Repo) PauseWriter() { pausedWriters.Store(r.folder(), time.Now()) }

// ResumeWriter undoes PauseWriter. The writer calls it before it releases the lock.
func (r *Repo) ResumeWriter() { pausedWriters.Delete(r.folder()) }

// takeTurn waits for the writer's lock.
func (r *Repo) takeTurn(ctx context.Context) (release func(), err error) {
	path := r.Path(editLock)
	if release, err = r.FS.TryLock(path); !errors.Is(err, disk.ErrLocked) {
		return release, err
	}
	task := progress.Start(ctx, "waiting for another command that is changing the database", progress.Rows, 0)
	defer task.End()
	for {
		began := time.Now()
		wait, stop := context.WithTimeout(ctx, longestPause)
		release, err = r.FS.Lock(wait, path)
		stop()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return release, err
		}
		if since, ok := pausedWriters.Load(r.folder()); ok && !since.(time.Time).After(began) {
			return nil, ErrBusy
		}
	}
}
