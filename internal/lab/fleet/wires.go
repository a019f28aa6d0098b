package fleet

import (
	"sync"

	"tabletrail/internal/host/link"
)

// wires holds a link for each laptop, by its name. A link is perfect until the race resets it.
type wires struct {
	upstream []string

	mu   sync.Mutex
	open map[string]*link.Link
}

// of returns a laptop's link, which it opens on first use.
func (w *wires) of(name string) (*link.Link, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open[name] == nil {
		wire, err := link.ListenForEach(w.upstream, link.Settings{}, nil)
		if err != nil {
			return nil, err
		}
		w.open[name] = wire
	}
	return w.open[name], nil
}

func (w *wires) close() {
	for _, wire := range w.open {
		wire.Close()
	}
}
