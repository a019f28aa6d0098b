package cluster

import (
	"context"
	"encoding/json"
	"io"
	"time"

	"tabletrail/internal/host"
	"tabletrail/internal/host/cluster/bodies"
)

func (n *Node) propose(ctx context.Context, c command) error {
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return n.log.Propose(ctx, data)
}

// current returns a catalog that holds every write that finished before the call.
func (n *Node) current(ctx context.Context) (*host.Catalog, error) {
	if err := n.log.Barrier(ctx); err != nil {
		return nil, err
	}
	return n.state.Load().Catalog, nil
}

// Put implements host.Store.
func (n *Node) Put(ctx context.Context, o host.Object, body io.Reader, cond host.Condition) (host.Object, error) {
	draft, err := n.folder.NewDraft()
	if err != nil {
		return o, err
	}
	// Checking the condition first spares the loser of a race every sync, and
	// leaves nothing behind on a node that is cut off.
	var catalog *host.Catalog
	if o.Size, o.ETag, err = draft.Fill(body); err == nil {
		catalog, err = n.current(ctx)
	}
	if err == nil {
		err = cond.Check(catalog.Get(o.Name))
	}
	if err != nil {
		draft.Discard()
		return o, err
	}
	o.Body = bodies.NewID(n.log.Status().Applied)
	if err := n.bodies.Spread(ctx, o, draft); err != nil {
		return o, err
	}
	o.Modified = time.Now().UnixMilli()
	return o, n.propose(ctx, command{Put: &o, If: cond})
}

// Delete implements host.Store.
func (n *Node) Delete(ctx context.Context, name string, cond host.Condition) error {
	return n.propose(ctx, command{Delete: name, If: cond})
}

// Stat implements host.Store.
func (n *Node) Stat(ctx context.Context, name string) (host.Object, error) {
	catalog, err := n.current(ctx)
	if err != nil {
		return host.Object{}, err
	}
	return catalog.Stat(name)
}

// Open implements host.Store.
func (n *Node) Open(ctx context.Context, o host.Object, offset, length int64) (io.ReadCloser, error) {
	part, err := n.bodies.Read(ctx, o, offset, length)
	if err == nil {
		return io.NopCloser(part), nil
	}
	catalog, stale := n.current(ctx)
	if stale != nil { // so a body that no node has may only have been replaced
		return nil, stale
	}
	if now, _ := catalog.Get(o.Name); now != o {
		return nil, host.ErrReplaced
	}
	return nil, err
}

// List implements host.Store.
func (n *Node) List(ctx context.Context, q host.Query) (host.Page, error) {
	catalog, err := n.current(ctx)
	if err != nil {
		return host.Page{}, err
	}
	return catalog.List(q), nil
}
