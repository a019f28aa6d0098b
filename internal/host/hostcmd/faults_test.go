//go:build unix

package hostcmd

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/load"
	"tabletrail/internal/lab/long"
)

var (
	rounds = flag.Int("rounds", 1, "how many times TestFaultsUnderLoad goes through its faults")
	seed   = flag.Uint64("seed", 1, "the seed of TestFaultsUnderLoad")
)

type fault struct {
	name string
	// run breaks a node, calls outage, and mends the node.
	run func(r *rig, node int, outage func())
}

var faults = []fault{
	{"kill", func(r *rig, i int, outage func()) {
		r.Nodes[i].Kill()
		outage()
		r.restart(i)
	}},
	{"pause", func(r *rig, i int, outage func()) {
		r.Nodes[i].Pause()
		outage()
		r.Nodes[i].Resume()
	}},
	{"cut off", func(r *rig, i int, outage func()) {
		r.Nodes[i].Cut(true)
		outage()
		r.Nodes[i].Cut(false)
	}},
	{"wipe", func(r *rig, i int, _ func()) {
		r.Nodes[i].Kill()
		r.wipe(i)
		r.restart(i)
	}},
	{"roll back", func(r *rig, i int, outage func()) {
		r.Nodes[i].Kill()
		rollBack := r.backUp(i)
		r.restart(i)
		outage()
		r.Nodes[i].Kill()
		rollBack()
		r.restart(i)
	}},
	{"kill all, and roll one back", func(r *rig, i int, outage func()) {
		r.Nodes[i].Kill()
		rollBack := r.backUp(i)
		r.restart(i)
		outage()
		r.KillAll()
		rollBack()
		r.restartAll()
	}},
}

// The first round hits the leader with every fault. Later rounds shuffle the
// faults, and hit any node half of the time.
func TestFaultsUnderLoad(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, size)
			dice := rand.New(rand.NewPCG(*seed, uint64(size)))
			recorder := &load.Recorder{Client: newClient(2 * time.Second), Nodes: r.urls, Prefix: "test/load", Workers: 8, Pause: 15 * time.Millisecond, Seed: *seed}
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { recorder.Record(ctx) })
			defer running.Wait()
			defer stop()

			for round := range *rounds {
				for n, pick := range dice.Perm(len(faults)) {
					node := r.leader()
					if round == 0 {
						pick = n
					} else if dice.IntN(2) == 0 {
						node = dice.IntN(size)
					}
					t.Logf("%s: node %d", faults[pick].name, node+1)
					faults[pick].run(r, node, func() { r.serveWithout(node) })
					r.healed()
				}
			}
			stop()
			running.Wait()
			t.Logf("%+v", load.Summarize(recorder.History()))

			ctx, cancel := context.WithTimeout(t.Context(), eventually)
			defer cancel()
			r.check(recorder.Audit(ctx))
			r.check(load.Check(recorder.History(), eventually))
			r.settled(dice.Perm(size)...)
		})
	}
}

// serveWithout demands that every other node takes writes, and lets the load run on.
func (r *rig) serveWithout(broken int) {
	for i, url := range r.urls {
		if i != broken {
			put(r.t, r.client, url+"/test/alive", []byte(url))
		}
	}
	time.Sleep(500 * time.Millisecond)
}

// healed waits until the last fault is over, since the promise is for one at a time.
func (r *rig) healed() {
	for i, url := range r.urls {
		put(r.t, r.client, url+"/test/alive", []byte(url))
		waitFor(r.t, "lost copies are made again", func() bool { return r.gauge(i, "bodies_missing") == 0 })
	}
}

func (r *rig) refuses(node int) {
	r.t.Helper()
	for _, request := range [][2]string{{"GET", "/test/key"}, {"GET", "/test?list-type=2"}, {"PUT", "/test/other"}} {
		reply, err := r.client.Do(r.t.Context(), request[0], r.urls[node]+request[1], nil)
		if err != nil || reply.Status != http.StatusServiceUnavailable {
			r.t.Fatalf("node %d, %v: status %d, %q, %v; want 503", node+1, request, reply.Status, reply.Body, err)
		}
	}
}

// awaitVerdicts waits until the running nodes hear each other, and each has found a leader or says that it may not join.
// A node says so only after three seconds of trying. So a refusal afterwards is no node that is merely slow to start.
func (r *rig) awaitVerdicts(running []int) {
	r.t.Helper()
	for _, i := range running {
		waitFor(r.t, "a node has a leader, or knows why not", func() bool {
			decided := r.gauge(i, "leader") > 0 || strings.Contains(r.Nodes[i].Log(), "waiting to join the cluster")
			return decided && r.gauge(i, "nodes_reachable") == len(running)
		})
	}
}

// A write is on a bare majority. Then one of its holders forgets it and the others
// go down, which leaves a majority that has never heard of it.
func TestForgetfulMajorityRefuses(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, c := range []struct {
		name  string
		size  int
		empty bool
	}{{"old disk", 3, false}, {"empty disk", 3, true}, {"old disk among five", 5, false}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, c.size)
			majority := c.size/2 + 1
			put(t, r.client, r.urls[0]+"/test/key", []byte("old"))
			r.Nodes[0].Kill()
			forget := r.backUp(0)
			if c.empty {
				forget = func() { r.wipe(0) }
			}
			r.restart(0)
			for i := majority; i < c.size; i++ {
				r.Nodes[i].Kill()
			}
			put(t, r.client, r.urls[0]+"/test/key", []byte("new"))

			r.KillAll()
			forget()
			running := []int{0}
			for i := majority; i < c.size; i++ {
				running = append(running, i)
			}
			for _, i := range running {
				r.start(i)
			}
			r.awaitVerdicts(running)
			r.refuses(0)
			r.refuses(c.size - 1)

			// A holder that has just started may be on an old disk too, so all wait for the last.
			for holder := 1; holder < majority-1; holder++ {
				r.start(holder)
				running = append(running, holder)
				r.awaitVerdicts(running)
				r.refuses(0)
				r.refuses(holder)
			}
			r.restart(majority - 1)
			expect(t, r.client, r.urls[0]+"/test/key", []byte("new"))
			expect(t, r.client, r.urls[c.size-1]+"/test/key", []byte("new"))
		})
	}
}

// A disk of another cluster has the longer log. It may be from before clusters had an identity, and so may the others.
func TestDiskOfAnotherClusterIsRefused(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, unmarked := range map[string][]int{"all marked": nil, "stranger unmarked": {0}, "others unmarked": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3)
			for range 3 {
				r.Nodes[0].Kill()
				r.restart(0)
				put(t, r.client, r.urls[0]+"/test/key", []byte("trial"))
			}
			r.KillAll()
			mountTrial := r.backUp(0)
			for i := range r.Nodes {
				r.wipe(i)
			}
			r.restartAll()
			put(t, r.client, r.urls[0]+"/test/key", []byte("real"))
			r.KillAll()
			mountTrial()
			for _, i := range unmarked {
				r.check(os.Remove(filepath.Join(r.folder(i), "CLUSTER")))
			}

			for i := range r.Nodes {
				r.start(i)
			}
			for i := range r.Nodes {
				waitFor(t, "a node says why it waits", func() bool { return strings.Contains(r.Nodes[i].Log(), "different clusters") })
				r.refuses(i)
			}
			r.Nodes[0].Kill()
			r.wipe(0)
			r.restart(0)
			expect(t, r.client, r.urls[0]+"/test/key", []byte("real"))
		})
	}
}

func TestCutOffLeaderRefuses(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	old := r.leader()
	put(t, r.client, r.urls[old]+"/test/key", []byte("old"))
	expect(t, r.client, r.urls[old]+"/test/key", []byte("old"))
	r.Nodes[old].Cut(true)
	r.refuses(old) // while it still believes that it leads
	put(t, r.client, r.urls[(old+1)%3]+"/test/key", []byte("new"))
	r.refuses(old)
	r.Nodes[old].Cut(false)
	expect(t, r.client, r.urls[old]+"/test/key", []byte("new"))
}

func TestLostCopiesAreMadeAgain(t *testing.T) {
	long.Only(t)
	t.Parallel()
	r := newRig(t, 5)
	body := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, i*i*400) }
	const objects = 30
	for i := range objects {
		put(t, r.client, fmt.Sprint(r.urls[i%5], "/test/", i), body(i))
	}
	r.settled(0, 1, 2, 3, 4)
	for i := range r.Nodes {
		if held := r.gauge(i, "bodies_held"); held == 0 || held == objects {
			t.Errorf("node %d holds %d of %d bodies: they are not spread", i+1, held, objects)
		}
	}

	r.Nodes[4].Kill()
	r.wipe(4)
	r.settled(0, 1, 2, 3) // others stand in
	r.restart(4)
	for i := range r.Nodes { // the stand-ins' copies alone would look settled
		waitFor(t, "each node has its share", func() bool { return r.gauge(i, "bodies_missing") == 0 && r.gauge(i, "bodies_held") > 0 })
	}
	r.settled(0, 1, 2, 3, 4) // and hand back

	// Damage that a read meets is mended.
	files := must.Get(filepath.Glob(filepath.Join(r.folder(0), "bodies", "*", "*")))
	for i, file := range files {
		data := must.Get(os.ReadFile(file))
		if i%2 == 0 {
			r.check(os.Remove(file))
		} else if len(data) > 0 {
			data[len(data)/2]++
			r.check(os.WriteFile(file, data, 0o666))
		}
	}
	for i := range objects {
		expect(t, r.client, fmt.Sprint(r.urls[0], "/test/", i), body(i))
	}
	r.settled(0, 1, 2, 3, 4)
}

func TestDamagedLogIsMended(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	put(t, r.client, r.urls[0]+"/test/key", []byte("kept"))
	r.KillAll()
	log := filepath.Join(r.folder(0), "raft.log")
	data := must.Get(os.ReadFile(log))
	data[len(data)/2] ^= 0xff
	r.check(os.WriteFile(log, data, 0o666))
	r.restartAll()
	expect(t, r.client, r.urls[0]+"/test/key", []byte("kept"))
}

func TestWriteNeedsTwoDisks(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	// Without its folder for drafts, a node still votes but can take no body.
	r.check(os.Remove(filepath.Join(r.folder(1), "tmp")))
	r.check(os.Remove(filepath.Join(r.folder(2), "tmp")))
	reply := must.Get(r.client.Do(t.Context(), http.MethodPut, r.urls[0]+"/test/key", []byte("refused")))
	if reply.Status != http.StatusServiceUnavailable || r.gauge(0, "objects") != 0 {
		t.Fatalf("a write with one good disk: status %d, %s", reply.Status, reply.Body)
	}
	r.check(os.Mkdir(filepath.Join(r.folder(1), "tmp"), 0o777))
	put(t, r.client, r.urls[0]+"/test/key", []byte("kept"))
	r.Nodes[0].Kill()
	expect(t, r.client, r.urls[2]+"/test/key", []byte("kept"))
}

func TestRangesAcrossPieces(t *testing.T) {
	t.Parallel()
	const piece = 256 << 10
	r := newRig(t, 5)
	body := make([]byte, 3*piece)
	must.Get(rand.NewChaCha8([32]byte{}).Read(body))
	put(t, r.client, r.urls[0]+"/test/key", body)
	for _, url := range r.urls { // two of them hold no copy
		for _, span := range [][2]int{{piece - 1, piece}, {piece, 2*piece - 1}, {5, 3*piece - 1}, {3*piece - 1, 3*piece - 1}} {
			reply := must.Get(r.client.Do(t.Context(), http.MethodGet, url+"/test/key", nil, "Range", fmt.Sprintf("bytes=%d-%d", span[0], span[1])))
			if !bytes.Equal(reply.Body, body[span[0]:span[1]+1]) {
				t.Errorf("%s, bytes %v: status %d and %d wrong bytes", url, span, reply.Status, len(reply.Body))
			}
		}
	}
}
