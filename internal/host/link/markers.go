package link

import (
	"strings"
	"sync"
)

// Markers count the files that were deleted in each folder. A bucket that keeps versions has a marker for each, and a
// listing walks all that are under its prefix. The zero value has none.
type Markers struct {
	mu       sync.Mutex
	byFolder map[string]int
}

// Add notes that a file was deleted.
func (m *Markers) Add(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byFolder == nil {
		m.byFolder = map[string]int{}
	}
	m.byFolder[name[:strings.LastIndex(name, "/")+1]]++
}

// Under returns how many are in the folders that start with a prefix.
func (m *Markers) Under(prefix string) (count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for folder, n := range m.byFolder {
		if strings.HasPrefix(folder, prefix) {
			count += n
		}
	}
	return count
}
