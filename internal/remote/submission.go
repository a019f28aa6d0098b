package remote

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tabletrail/internal/history"
	"tabletrail/internal/merge"
)

// A submission is this laptop's own request to land a commit on a shared branch.
type submission struct {
	*request
	branch string
	// tip is the commit to land: asked, or a merge of it that this laptop has made.
	asked, tip *history.Commit
	// commits are those that the host lacks, parents first. The first sent of them are in files.
	commits []*history.Commit
	sent    int
	files   []file
	// alone is set for work that would hold up others, or that a lander has declined. It gets no ticket.
	alone bool
	// clashes is set once the work is known to clash.
	clashes int

	// postedAt is when a ticket for its present pack was first sent.
	postedAt time.Time
	ticket   ticket
	notice   notice
}

// submit works out what the host lacks of tip, given refs that it has had. It returns nil if their branch holds tip.
func (h *Host) submit(refs history.Refs, branch string, tip *history.Commit) (*submission, error) {
	if held, err := h.reaches(history.Refs{branch: refs[branch]}, tip.Hash); held || err != nil {
		return nil, err
	}
	onHost, err := h.onHost(refs)
	if err != nil {
		return nil, err
	}
	s := &submission{branch: branch, asked: tip, tip: tip}
	s.commits, err = onHost.Missing(tip)
	s.alone = history.Weigh(s.commits) > history.Bulk
	return s, err
}

// upload sends the commits that are not on the host yet, unless they pack into keep bytes.
func (h *Host) upload(ctx context.Context, s *submission, epoch uint64, keep int) error {
	asks, err := history.Refs{s.branch: s.tip.Hash}.Save(h.repo.Store)
	if err != nil {
		return err
	}
	p, err := h.pack(ctx, contentsOf(h.repo.Graph, s.commits[s.sent:], asks), epoch)
	if err != nil {
		return err
	}
	if len(p.files) > 0 || len(p.rest) > maxTicket {
		s.alone, keep = true, 0
	}
	if p, err = h.send(ctx, p, epoch, keep); err == nil && len(p.files) > 0 {
		s.files, s.sent = append(s.files, p.files...), len(s.commits)
	}
	return err
}

// refresh uploads the submission again under new names, if cleanup has raised the floor over its files.
func (h *Host) refresh(ctx context.Context, s *submission, m *manifest) error {
	if (parcel{files: s.files}).nameable(m) {
		return nil
	}
	s.files, s.sent, s.postedAt = nil, 0, time.Time{}
	return h.upload(ctx, s, m.epoch, maxInline)
}

// post makes sure that the submission has a live ticket.
func (h *Host) post(ctx context.Context, s *submission, m *manifest) error {
	if len(s.files) == 0 {
		if err := h.upload(ctx, s, m.epoch, 0); err != nil {
			return err
		}
	}
	// A renewal keeps its name for as long as it can, and so its place in the queue and one line in each listing.
	if s.postedAt.IsZero() || s.searched > s.ticket.searched+ticketHorizon/4 {
		s.ticket = ticket{s.searched, s.id, s.files[0].fileName}
	}
	if s.postedAt.IsZero() {
		s.postedAt, s.notice.renewed = time.Now(), time.Time{}
	}
	s.posted = true
	s.notice.keepUp(ctx, h, s.ticket.String())
	return nil
}

// absorb merges the shared branch into the work of a submission that is landed alone, so that the cost of landing
// it follows what others have changed since the last call, and not its own size.
func (s *syncer) absorb(ctx context.Context, own *submission, refs history.Refs, epoch uint64) error {
	g := s.repo.Graph
	hash, exists := refs[own.branch]
	if !exists || own.clashes > 0 {
		return nil
	}
	head, err := g.Load(hash)
	if err != nil {
		return err
	}
	bases, err := g.Ancestry(head).Bases(own.tip, own.asked)
	if err != nil || among(bases, hash) {
		return err
	}
	if held, err := g.IsAncestor(own.asked, head); held || err != nil {
		own.tip = own.asked
		return err
	}
	m, err := merge.Start(ctx, g, own.tip)
	if err != nil {
		return err
	}
	if own.clashes, err = m.TryAdd(ctx, head); own.clashes > 0 || err != nil {
		own.tip = own.asked
		return err
	}
	if own.tip, err = s.commitMerge(ctx, m, s.sign(), fmt.Sprint("Merge ", s.name, "/", own.branch)); err != nil {
		return err
	}
	own.commits = append(own.commits, own.tip)
	return s.upload(ctx, own, epoch, maxInline)
}

// A notice is a file that this laptop keeps alive in the inbox: its ticket, or its offer.
type notice struct {
	names   []string
	renewed time.Time
	writing *task[struct{}]
}

// keepUp writes the file in the background, if it is time to. A failure only means that nobody acts on it, and the
// laptop then finds the lander stalled.
func (n *notice) keepUp(ctx context.Context, h *Host, name string) {
	if n.writing.running() || time.Since(n.renewed) < renewEvery {
		return
	}
	if n.renewed = time.Now(); !slices.Contains(n.names, name) {
		n.names = append(n.names, name)
	}
	// The name before stays, so that there is never a moment with none.
	stale := slices.Clone(n.names[:max(0, len(n.names)-2)])
	n.names = n.names[len(stale):]
	n.writing = start(func() (struct{}, error) {
		err := h.bucket.Put(ctx, name, nil)
		h.options.Trace("posted %s: %v", name, err)
		return struct{}{}, cmp.Or(err, h.remove(ctx, stale))
	})
}

// withdraw removes the notice's files in the background.
func (n *notice) withdraw(ctx context.Context, h *Host) *task[struct{}] {
	old := *n
	*n = notice{}
	return start(func() (struct{}, error) {
		old.writing.join()
		return struct{}{}, h.remove(ctx, old.names)
	})
}

func (h *Host) remove(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := h.bucket.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
