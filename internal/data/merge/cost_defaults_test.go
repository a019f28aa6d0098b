package merge_test

import (
	"runtime"
	"sync"
	"testing"

	"tabletrail/internal/storage/chunk"
)

// A weighingStore notes the most memory that was in use at its reads.
type weighingStore struct {
	chunk.Store
	mu    sync.Mutex
	reads int
	peak  int64
}

func (s *weighingStore) Get(h chunk.Hash) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reads%8 == 0 {
		s.peak = max(s.peak, memoryInUse())
	}
	s.reads++
	return s.Store.Get(h)
}

func memoryInUse() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestJudgingADefaultKeepsNoDeletedRows(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the work of other cores would be weighed too
	l := newLab(t)
	l.exec("CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t SELECT value, 0 FROM generate_series(1, 300010)").commit()
	l.fork("theirs", "main").exec("UPDATE t SET n = 1 WHERE id = 1").commit()
	l.fork("ours", "main").exec("ALTER TABLE t ADD year INT DEFAULT 2025").commit()
	l.exec("DELETE FROM t WHERE id > 10").commit()
	l.exec("ALTER TABLE t ALTER year SET DEFAULT 2026").commit()
	store := &weighingStore{Store: l.repo.Graph.Env.Trees.Chunks()}
	b := &bench{Store: store, t: t}
	if result, _ := b.merge(l.head("ours"), l.head("theirs")); result.Conflicts > 0 {
		t.Error("the edit clashed")
	}
	if each := (store.peak - memoryInUse()) / 300_000; each > 40 {
		t.Errorf("beside its caches, the merge kept %d bytes for each deleted row", each)
	}
	runtime.KeepAlive(b)
}
