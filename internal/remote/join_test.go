package remote_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
)

// joinedSyncs, each with a pack, are enough to be worth joining.
const joinedSyncs = 33

// joined returns the host's joined files, in the order of the log.
func (o *office) joined() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(o.files())), func(name string) bool { return !strings.HasPrefix(name, format.JoinedFolder) })
}

// workUntilJoined makes syncs until the host has this many joined files. It deletes wide ones, so no two overlap.
func (o *office) workUntilJoined(files int) {
	for len(o.joined()) < files {
		o.Save(o.change(packRows))
		for _, name := range o.wide() {
			o.Must(o.Host.Delete(o.T.Context(), name))
		}
	}
}

// wide returns the joined files that end where a shorter one does.
func (o *office) wide() []string {
	var all []format.Joined
	for _, name := range o.joined() {
		j, _ := format.ParseJoined(bucket.File{Name: name})
		all = append(all, j)
	}
	var wide []string
	for _, j := range all {
		if slices.ContainsFunc(all, func(k format.Joined) bool { return k.Last == j.Last && k.After.Generation > j.After.Generation }) {
			wide = append(wide, j.String())
		}
	}
	return wide
}

// pushWork saves changes without a sync, so that nobody joins them.
func (o *office) pushWork(pushes int) {
	for range pushes {
		o.Must(o.Commit(o.change(packRows)))
		o.Must(pushBranch(o.Rig, "main"))
	}
}

// catchUp syncs a copy of a laptop, checks its rows, and returns how many requests that took.
func (o *office) catchUp(l *sim.Rig) int64 {
	o.T.Helper()
	link := &sim.Tap{Bucket: o.Host}
	l = l.Copy().Via(link)
	l.Save(nil)
	l.Expect("", o.saved...)
	return link.Requests.Load()
}

func refusing(host bucket.Bucket, kind, prefix string) *sim.Tap {
	return &sim.Tap{Bucket: host, Before: func(k, name string) error {
		if k == kind && strings.HasPrefix(name, prefix) {
			return bucket.ErrDenied
		}
		return nil
	}}
}

func TestSyncsJoinWithAKeyThatCannotDelete(t *testing.T) {
	long.Only(t)
	inOffice(t, func(t *testing.T, o *office) {
		away := []*sim.Rig{o.Copy()}
		o.Rig = o.Via(refusing(o.Host, "delete", ""))
		for i := range 110 {
			o.Save(o.change([]int{packRows, packRows, inlineRows}[i%3]))
			if i%13 == 0 {
				away = append(away, o.Copy())
			}
		}
		if joined := o.joined(); len(joined) != 4 { // and one wide one for those three
			t.Fatalf("joined files: %v", joined)
		}
		for i, l := range away {
			if requests := o.catchUp(l); requests > 35 {
				t.Errorf("laptop %d took %d requests", i, requests)
			}
		}
		o.check()
	})
}

func TestTheEndOfALogThatGrowsSlowlyIsKeptShort(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.workUntilJoined(1)
		for range 12 {
			time.Sleep(time.Second)
			o.Save(o.change(packRows))
		}
		if joined := o.joined(); len(joined) != 2 {
			t.Errorf("joined files: %v", joined)
		}
	})
}

// joinedRead syncs a copy of a laptop, checks its rows, and returns the stretches of the joined files that it read.
func (o *office) joinedRead(l *sim.Rig) []remote.Stretch {
	var mu sync.Mutex
	read := map[remote.Stretch]bool{}
	l = l.Copy().Via(&sim.Tap{Bucket: o.Host, Before: func(kind, name string) error {
		if j, ok := format.ParseJoined(bucket.File{Name: name}); ok && kind == "get" {
			mu.Lock()
			defer mu.Unlock()
			read[remote.Stretch{First: j.After.Generation + 1, Last: j.Last.Generation}] = true
		}
		return nil
	}})
	l.Save(nil)
	l.Expect("", o.saved...)
	return slices.Collect(maps.Keys(read))
}

func TestAReaderTakesAWideFileOnlyIfItLacksMostOfThat(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		far := o.Copy()
		var near *sim.Rig
		for len(o.wide()) == 0 {
			near = o.Copy()
			for files := len(o.joined()); len(o.joined()) == files; {
				o.Save(o.change(packRows))
			}
		}
		wide := o.wide()
		all, end := o.joinedRead(far), o.joinedRead(near)
		if len(all) != 1 || len(end) != 1 || all[0].First != 1 || end[0].First == 1 || all[0].Last != end[0].Last {
			t.Errorf("from far behind it read %v, and from nearer %v", all, end)
		}
		o.check()
		o.clean(0)
		if joined := o.joined(); !slices.Equal(joined, wide) {
			t.Errorf("cleanup left %v", joined)
		}
		o.catchUp(near)
	})
}

func TestCleanupRemovesAPledgeOnceItHasLapsed(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.Must(o.Host.Put(t.Context(), format.Pledge{First: 1, Last: 2}.String(), nil))
		o.clean(0)
		fresh := o.joined()
		time.Sleep(time.Minute)
		o.clean(0)
		if left := o.joined(); len(fresh) != 1 || len(left) > 0 {
			t.Errorf("cleanup left %v, and a minute later %v", fresh, left)
		}
	})
}

func TestLaptopThatHasTheCommitsReadsNoJoinedFile(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.workUntilJoined(2)
		o.Must(o.Run(func(_ context.Context, r *repo.Repo) error {
			return r.ChangeMetadata(func(n *repo.Metadata) error {
				n.Remotes["origin"] = repo.Remote{URL: n.Remotes["origin"].URL}
				return nil
			})
		}))
		o.Must(o.Via(&sim.Tap{Bucket: o.Host, Before: func(kind, name string) error {
			if kind == "get" && strings.HasPrefix(name, format.JoinedFolder) {
				t.Errorf("it read %s", name)
			}
			return nil
		}}).Fetch())
	})
}

func TestSpoiltJoinedFileCostsOnlyTime(t *testing.T) {
	long.Only(t)
	inOffice(t, func(t *testing.T, o *office) {
		away := o.Copy()
		o.workUntilJoined(3)
		whole, joined := o.files(), o.joined()
		for i, name := range joined {
			ways := maps.Clone(spoil)
			ways["another's"] = func([]byte) []byte { return whole[joined[(i+1)%len(joined)]] }
			ways["empty"] = func([]byte) []byte { return []byte{} }
			for _, how := range ways {
				files := maps.Clone(whole)
				files[name] = how(whole[name])
				if files[name] == nil {
					delete(files, name)
				}
				files.Restore(t, o.Host)
				o.catchUp(away)
				o.Clone().Expect("main", o.saved...)
			}
		}
		whole.Restore(t, o.Host)
		for _, kind := range []string{"list", "get"} {
			l := away.Copy().Via(refusing(o.Host, kind, format.JoinedFolder))
			l.Save(nil)
			l.Expect("", o.saved...)
		}
		vanishing := sim.Pausing(o.Host, "get", format.JoinedFolder, func() { o.Must(o.Host.Delete(t.Context(), joined[1])) })
		l := away.Copy().Via(vanishing)
		l.Save(nil)
		l.Expect("", o.saved...)
	})
}

// forge replaces a joined file by one that matches its name, with chunks that change has made of its own.
func (o *office) forge(name string, change func([]pack.Chunk) []pack.Chunk) {
	data := o.files()[name]
	j, _ := format.ParseJoined(bucket.File{Name: name})
	chunks, err := pack.Decode(data, pack.Max, name)
	o.Must(err)
	data, err = pack.Encode(change(chunks))
	o.Must(err)
	j.Sum = format.Checksum(data)
	o.Must(o.Host.Delete(o.T.Context(), name))
	o.Must(o.Host.Put(o.T.Context(), j.String(), data))
}

func TestVerifyFindsASpoiltJoinedFile(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		away := o.Copy()
		o.workUntilJoined(2)
		whole, name := o.files(), o.joined()[1]
		for how, damage := range map[string]func(){
			"flipped":     func() { o.Must(o.Host.Put(t.Context(), name, spoil["flipped"](whole[name]))) },
			"lacks rows":  func() { o.forge(name, func(c []pack.Chunk) []pack.Chunk { return c[1:] }) },
			"no summary":  func() { o.forge(name, func(c []pack.Chunk) []pack.Chunk { return c[:len(c)-1] }) },
			"only a leaf": func() { o.forge(name, func(c []pack.Chunk) []pack.Chunk { return c[:1] }) },
		} {
			whole.Restore(t, o.Host)
			damage()
			o.catchUp(away)
			if found := errors.Join(o.Audit(false).Damage...); found == nil || !strings.Contains(found.Error(), format.JoinedFolder) {
				t.Fatalf("%s: verify says %v", how, found)
			}
			if v := o.Audit(true); len(v.Damage) > 0 || len(v.Repaired) != 1 {
				t.Fatalf("%s: %+v", how, v)
			}
			if c := o.clean(0); c.Joined == 0 || !slices.Contains(o.joined(), name) {
				t.Fatalf("%s: cleanup did %+v", how, c)
			}
			o.check()
		}
	})
}

// The backup lacks records that a joined file stands for, and the log grows again past the same generations.
func TestJoinedFileOfALostLogIsNotRead(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		away := o.Copy()
		backup := o.files()
		lost := &office{o.Copy(), slices.Clone(o.saved)}
		lost.Save(sim.Rows{-1: "lost"})
		lost.pushWork(joinedSyncs + 5)
		lost.workUntilJoined(1)
		stranger := o.joined()[0]
		backup[stranger] = o.files()[stranger]
		backup.Restore(t, o.Host)

		o.workUntilJoined(3)
		o.catchUp(away)
		if c := o.clean(0); c.Removed.Files != 1 || slices.Contains(o.joined(), stranger) {
			t.Errorf("cleanup did %+v", c)
		}
		o.check()
	})
}

func TestRestoredHostIsNoticedThoughTheLogIsJoined(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		backup := o.files()
		witness := o.Copy()
		witness.Save(sim.Rows{-1: "lost"})
		backup.Restore(t, o.Host)
		o.workUntilJoined(1)
		o.work(4)
		if err := witness.Fetch(); !errors.Is(err, remote.ErrRewound) {
			t.Errorf("got %v", err)
		}
	})
}

// A recovery takes back moves, which the joined files still have.
func TestJoinedFileOfAFormerIdentityIsNotRead(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		survivor := o.Copy()
		before := o.files()
		o.workUntilJoined(1)
		for name, data := range o.files() {
			if before[name] == nil && strings.HasPrefix(name, format.FilesFolder) && strings.HasPrefix(string(data), "TTPK") {
				o.Must(o.Host.Delete(t.Context(), name))
			}
		}
		recovery(survivor)
		survivor.Clone().Expect("main", o.saved[0])
		o.Save(nil)
		o.check()
	})
}

func TestHoleIsJoinedOnceByALaptopThatMeetsIt(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		away := o.Copy()
		closed := o.Via(refusing(o.Host, "put", format.JoinedFolder))
		for range joinedSyncs {
			closed.Save(o.change(packRows))
		}
		var puts atomic.Int64
		link := &sim.Tap{Bucket: o.Host, Before: func(kind, name string) error {
			time.Sleep(50 * time.Millisecond)
			if j, ok := format.ParseJoined(bucket.File{Name: name}); ok && kind == "put" && j.After.Generation < joinedSyncs {
				puts.Add(1)
			}
			return nil
		}}
		away.Copy().Via(link).Save(o.change(packRows))
		if puts.Load() > 0 {
			t.Fatal("a laptop joined what another had only just claimed")
		}
		time.Sleep(time.Hour)
		var syncing sync.WaitGroup
		for i := range 8 {
			l, change := away.Copy().Via(link), o.change(packRows)
			syncing.Go(func() {
				time.Sleep(time.Duration(i*i) * 70 * time.Millisecond)
				l.Save(change)
			})
		}
		syncing.Wait()
		if requests := o.catchUp(away); puts.Load() != 1 || requests > 25 {
			t.Errorf("%d files were uploaded, and a catch-up takes %d requests", puts.Load(), requests)
		}
	})
}

func TestJoiningComesLastAndNeedsAGoodLink(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.pushWork(joinedSyncs)
		o.Via(&sim.Tap{Bucket: o.Host, Before: func(string, string) error { time.Sleep(2 * time.Second); return nil }}).Save(o.change(packRows))
		if joined := o.joined(); len(joined) > 0 {
			t.Fatalf("a laptop on a poor link wrote %v", joined)
		}
		var upToDate atomic.Bool
		link := &sim.Tap{Bucket: o.Host, Before: func(kind, name string) error {
			if joins := strings.HasPrefix(name, format.JoinedFolder); joins && !upToDate.Load() || kind == "swap" && upToDate.Load() {
				t.Errorf("%s of %s came out of turn", kind, name)
			}
			return nil
		}}
		o.Must(o.Commit(o.change(packRows)))
		o.Must(o.Via(link).Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error {
			_, err := land.Sync(ctx, h, land.Options{Who: sim.Who(), UpToDate: func(land.Report) { upToDate.Store(true) }})
			return err
		}))
		if joined := o.joined(); len(joined) != 1 {
			t.Fatalf("joined files: %v", joined)
		}
	})
}

func TestJoinedFilesLeaveOutLargeRecordsAndKeepTheQueue(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		away := o.Copy()
		o.pushWork(12)
		o.saved = append(o.saved, sim.Noise(3, -10000, 1500, 1000))
		o.Must(o.Commit(o.saved[len(o.saved)-1]))
		o.Must(pushBranch(o.Rig, "main"))
		o.pushWork(12)
		saveAndClose(away.Copy(), o.change(packRows))
		halfway := away.Copy()
		o.Must(halfway.Fetch())
		o.pushWork(20)
		saveAndClose(away.Copy(), o.change(packRows))
		time.Sleep(time.Minute)
		foreseen, err := o.Clean(upkeep.CleanOptions{DryRun: true})
		o.Must(err)
		c := o.clean(0)
		if c.Joined < 44 || c.Joined != foreseen.Joined || len(o.joined()) != 2 || c.Written.Bytes > 1<<20 {
			t.Fatalf("did %+v, foresaw %+v", c, foreseen)
		}
		if c := o.clean(0); c != (upkeep.Cleaned{}) {
			t.Errorf("a second cleanup did %+v", c)
		}
		for _, l := range []*sim.Rig{away, halfway} {
			o.Must(l.Fetch())
			wantQueued(l, 2)
		}
		o.catchUp(halfway)
		o.check()
	})
}
