package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"tabletrail/internal/lab/proc"
)

// A host is a stand-in host, and the one who breaks it.
type host struct {
	*proc.Host
	*run
	rng    *rand.Rand
	backup string // a folder, or ""
}

// startHost starts the home, whose name is empty, or a crew's server.
func (r *run) startHost(name string, nodes int, key proc.Key) *host {
	started, err := proc.StartHost(r.ctx, proc.HostSpec{
		Program: r.Program,
		Dir:     filepath.Join(r.Dir, name),
		Nodes:   nodes,
		Key:     key,
		Flags:   r.hostFlags(),
		Env:     []string{"GOMAXPROCS=2", "TMPDIR=" + r.Dir},
		Wires:   proc.Losing,
		Log:     func(node string) io.Writer { return r.log(name + node) },
		OnCrash: r.fail,
	})
	r.must(err)
	h := &host{Host: started, run: r, rng: rand.New(rand.NewPCG(r.Seed+uint64(len(name)), 0))}
	r.atEnd(h.stop)
	h.awaitWhole()
	return h
}

// hostFlags has a survey whose names are proved follow the setup guide's policy too.
func (r *run) hostFlags() []string {
	if r.Proved {
		return []string{"--write-once"}
	}
	return nil
}

func (h *host) stop() {
	if !errors.Is(context.Cause(h.ctx), errOver) {
		for _, n := range h.Nodes {
			n.Quit() // so that its log shows where it stood
		}
		time.Sleep(300 * time.Millisecond)
	}
	h.Stop()
}

// metric reads one of a node's metrics, or gives -1 if the node doesn't tell.
func metric(n *proc.Node, name string) float64 {
	client := http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	resp, err := client.Get("http://" + n.Addr + "/_metrics")
	if err != nil {
		return -1
	}
	defer resp.Body.Close()
	page, _ := io.ReadAll(resp.Body) // a cut page lacks the figure
	value := -1.0
	if m := regexp.MustCompile(`(?m)^bucket_` + name + ` (\S+)\n`).FindSubmatch(page); m != nil {
		value, _ = strconv.ParseFloat(string(m[1]), 64)
	}
	return value
}

// awaitWhole waits for what the manual asks an operator to wait for before replacing another node.
func (h *host) awaitWhole() {
	h.eventually("the host's nodes to be whole", func() bool {
		if len(h.Nodes) == 1 {
			return metric(h.Nodes[0], "objects") >= 0
		}
		for _, n := range h.Nodes {
			if metric(n, "joined") != 1 || metric(n, "bodies_missing") != 0 {
				return false
			}
		}
		return true
	})
}

// victim is the leader half of the time, and otherwise any node.
func (h *host) victim() *proc.Node {
	n := h.Nodes[h.rng.IntN(len(h.Nodes))]
	leader := int(metric(n, "leader"))
	if leader >= 1 && leader <= len(h.Nodes) && h.rng.IntN(2) == 0 {
		return h.Nodes[leader-1]
	}
	return n
}

// A nodeFault breaks a node for a while, and mends it.
type nodeFault struct {
	name   string
	inject func(*proc.Node)
}

func (h *host) faults() []nodeFault {
	faults := []nodeFault{
		{"node killed", func(n *proc.Node) { h.restart(n, h.backUp) }},
		{"node paused", h.pause},
	}
	if len(h.Nodes) == 1 {
		return faults
	}
	return append(faults,
		nodeFault{"node cut off", h.cutOff},
		nodeFault{"node restarted on an empty disk", h.restartEmpty},
		nodeFault{"node restarted on an old disk", h.restartOld},
		nodeFault{"all nodes killed", h.restartAll})
}

// torment injects one fault after another until the storm ends, every kind in turn, and leaves the host whole.
func (h *host) torment() {
	faults := h.faults()
	h.rng.Shuffle(len(faults), func(a, b int) { faults[a], faults[b] = faults[b], faults[a] })
	for i := 0; ; i++ {
		h.sleep(between(h.rng, time.Second, 3*time.Second) * time.Duration(max(1, 3/len(h.Nodes))))
		if h.calm.Load() {
			return
		}
		f := faults[i%len(faults)]
		n := h.victim()
		h.fault(f.name)
		fmt.Fprintf(n.Output, "=== %v: %s\n", h.now(), f.name)
		f.inject(n)
		h.awaitWhole()
	}
}

func (h *host) outage() { h.sleep(between(h.rng, 500*time.Millisecond, 4*time.Second)) }

func (h *host) restart(n *proc.Node, meanwhile func()) {
	n.Kill()
	meanwhile()
	h.outage()
	h.must(n.Start())
}

func (h *host) pause(n *proc.Node) {
	n.Pause()
	h.outage()
	n.Resume()
}

func (h *host) cutOff(n *proc.Node) {
	n.Cut(true)
	h.outage()
	n.Cut(false)
}

func (h *host) restartEmpty(n *proc.Node) {
	h.restart(n, func() { h.must(os.RemoveAll(n.Dir)) })
}

func (h *host) restartOld(n *proc.Node) {
	old := n.Dir + "-old"
	n.Kill()
	h.must(os.CopyFS(old, os.DirFS(n.Dir)))
	h.must(n.Start())
	h.awaitWhole()
	h.sleep(2 * time.Second)
	h.restart(n, func() {
		h.must(os.RemoveAll(n.Dir))
		h.must(os.Rename(old, n.Dir))
	})
}

func (h *host) restartAll(*proc.Node) {
	for _, n := range h.Nodes {
		n.Kill()
	}
	for _, n := range h.Nodes {
		h.must(n.Start())
	}
}

func between(rng *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(rng.Int64N(int64(most-least)))
}
