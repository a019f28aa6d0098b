package cluster

import (
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"tabletrail/internal/host"
	"tabletrail/internal/host/cluster/bodies"
)

var errTooSlow = fmt.Errorf("%w: the body took too long to reach other nodes", host.ErrUnavailable)

// A command is one entry of the log. One of Put, Delete and Horizon is set.
type command struct {
	Put     *host.Object   `json:"put,omitempty"`
	Delete  string         `json:"delete,omitempty"`
	If      host.Condition `json:"if,omitzero"`
	Horizon uint64         `json:"horizon,omitempty"`
}

// A view is the replicated state: which body each name has.
type view struct {
	*host.Catalog
	// No put may name a body born before the horizon. So a node may delete such a
	// body if its catalog doesn't name it, however far behind that node is, and
	// whatever any clock says.
	horizon uint64
}

// objects yields every object that stays in the catalog while it runs.
func (v *view) objects() iter.Seq[host.Object] {
	return func(yield func(host.Object) bool) {
		for q := (host.Query{Limit: 1000}); ; {
			page := v.List(q)
			for _, o := range page.Objects {
				if !yield(o) {
					return
				}
			}
			if q.After = page.Next; q.After == "" {
				return
			}
		}
	}
}

// state implements consensus.Machine.
type state struct{ atomic.Pointer[view] }

type snapshot struct {
	Horizon uint64        `json:"horizon"`
	Objects []host.Object `json:"objects"`
}

func (s *state) Apply(data []byte) error {
	var c command
	if err := json.Unmarshal(data, &c); err != nil {
		return err
	}
	v := s.Load()
	switch {
	case c.Put != nil:
		if born, ok := bodies.Born(c.Put.Body); !ok || born < v.horizon {
			return errTooSlow
		}
		if err := c.If.Check(v.Get(c.Put.Name)); err != nil {
			return err
		}
		v.Set(*c.Put)
	case c.Delete != "":
		if err := c.If.Check(v.Get(c.Delete)); err != nil {
			return err
		}
		v.Remove(c.Delete)
	default:
		s.Store(&view{v.Catalog, max(v.horizon, c.Horizon)})
	}
	return nil
}

func (s *state) Snapshot() func() ([]byte, error) {
	now := s.Load()
	v := &view{now.Copy(), now.horizon}
	return func() ([]byte, error) { return json.Marshal(snapshot{v.horizon, slices.Collect(v.objects())}) }
}

func (s *state) Restore(data []byte) error {
	var from snapshot
	if len(data) > 0 {
		if err := json.Unmarshal(data, &from); err != nil {
			return fmt.Errorf("read a snapshot: %w", err)
		}
	}
	v := &view{host.NewCatalog(), from.Horizon}
	for _, o := range from.Objects {
		v.Set(o)
	}
	s.Store(v)
	return nil
}
