package land

import (
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/remote"
)

// diskPatience is how long a checkpoint may take, with nothing else written, before the laptop's disk counts as hung.
const diskPatience = 5 * time.Second

// A checkpoint saves, now and then, what a lander has fetched and built. It thereby shows whether the disk still works.
type checkpoint struct {
	task *async.Task[struct{}]
	// movedAt is when it began, or when the store was last seen to have grown, to written.
	movedAt time.Time
	written int64
}

func (c *checkpoint) start(client *remote.Client) {
	if !c.task.Running() {
		c.movedAt = time.Now()
		c.task = async.Start(func() (struct{}, error) { return struct{}{}, client.MakeDurable() })
	}
}

// isStuck reports whether the disk seems to have hung. One that is only busy with a large merge doesn't.
func (c *checkpoint) isStuck(client *remote.Client) bool {
	if written := client.Repo.Store.Written(); written != c.written {
		c.written = written
		c.movedAt = time.Now()
	}
	return c.task.Running() && time.Since(c.movedAt) > diskPatience
}
