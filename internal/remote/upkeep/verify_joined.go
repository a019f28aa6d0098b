package upkeep

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/storage/chunk"
)

// checkJoined compares each joined file that readers take with the log, all of which the audit has read. A repair
// deletes those that differ.
func (a *audit) checkJoined(ctx context.Context, client *remote.Client, records []*format.Record) error {
	s, err := surveyJoined(ctx, client)
	if err != nil {
		return err
	}
	c := &joinedCheck{client: a.client, log: records, reachable: a.client.Repo.Graph.Ancestry()}
	for _, j := range s.cover {
		if j.Last.Generation > uint64(len(records)) {
			break
		}
		err := c.check(ctx, j)
		switch {
		case err == nil, errors.Is(err, bucket.ErrNotFound):
		case !chunk.IsDamage(err):
			return err
		case a.donor == nil:
			a.Damage = append(a.Damage, fmt.Errorf("a joined file, which laptops can do without: %w", err))
		default:
			if err := client.Bucket.Delete(ctx, j.String()); err != nil {
				return err
			}
			a.dropped = append(a.dropped, fmt.Errorf("a joined file, which was deleted: %w", err))
		}
	}
	return nil
}

// A joinedCheck goes through joined files in the order of the log.
type joinedCheck struct {
	// client has read the log, and all of its packs that are sound.
	client *remote.Client
	log    []*format.Record
	// reachable has the commits of the records up to the generation passed.
	reachable *history.Ancestry
	passed    uint64
}

func (c *joinedCheck) check(ctx context.Context, j format.Joined) error {
	data, err := c.client.DownloadJoined(ctx, j)
	if err != nil {
		return err
	}
	chunks, err := pack.Decode(data, pack.Max, j.String())
	if err != nil {
		return err
	}
	var after format.Mark
	if j.After.Generation > 0 {
		after = c.log[j.After.Generation-1].Mark()
	}
	summary := format.Summarize(after, c.log[j.After.Generation:j.Last.Generation])
	if len(chunks) == 0 || after != j.After || !bytes.Equal(chunks[len(chunks)-1].Data, summary.Encode()) {
		return fmt.Errorf("%w: %s does not say what the log does", chunk.ErrCorrupt, j)
	}
	commits, err := c.addedBy(summary)
	if err != nil {
		return err
	}
	packed := map[chunk.Hash]bool{}
	for _, one := range chunks {
		packed[one.Hash] = true
	}
	for h, err := range remote.ContentsOf(c.client.Repo.Graph, commits) {
		if err != nil {
			return err
		}
		if !packed[h] {
			return fmt.Errorf("%w: %s lacks chunk %s", chunk.ErrMissing, j, h.Short())
		}
	}
	return nil
}

// addedBy returns the commits that a run adds to the log before it, as far as the host's packs gave them.
func (c *joinedCheck) addedBy(run format.Summary) ([]*history.Commit, error) {
	for ; c.passed < run.After.Generation; c.passed++ {
		heads, err := c.heads(c.log[c.passed])
		if err != nil {
			return nil, err
		}
		for _, head := range heads {
			c.reachable.Add(head)
		}
	}
	heads, err := c.heads(run.Net)
	if err != nil {
		return nil, err
	}
	return c.reachable.Missing(heads...)
}

func (c *joinedCheck) heads(rec *format.Record) (heads []*history.Commit, err error) {
	for _, m := range rec.Moves {
		if !c.client.Repo.Store.Has(m.Head) {
			continue
		}
		head, err := c.client.Repo.Graph.Load(m.Head)
		if err != nil {
			return nil, err
		}
		heads = append(heads, head)
	}
	return heads, nil
}
