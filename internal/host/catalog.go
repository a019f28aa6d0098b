package host

import (
	"strings"
	"sync"

	"github.com/tidwall/btree"
)

// A Query selects a page of a listing.
type Query struct {
	Prefix    string
	Delimiter string // if set, names that hold it after Prefix are rolled up into Page.Prefixes
	After     string // only names and prefixes that sort after this
	Limit     int    // of objects and prefixes together
}

// A Page is part of a listing, in byte order.
type Page struct {
	Objects  []Object
	Prefixes []string
	Next     string // the After of the next page; empty on the last
}

// A Catalog is a sorted set of objects in memory. It is safe for concurrent use.
type Catalog struct {
	mu    sync.RWMutex
	tree  *btree.BTreeG[Object]
	bytes int64
}

// NewCatalog returns an empty catalog.
func NewCatalog() *Catalog {
	byName := func(a, b Object) bool { return a.Name < b.Name }
	return &Catalog{tree: btree.NewBTreeGOptions(byName, btree.Options{NoLocks: true})}
}

// Copy returns a catalog that later changes of this one don't reach. It takes constant time.
func (c *Catalog) Copy() *Catalog {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &Catalog{tree: c.tree.Copy(), bytes: c.bytes}
}

// Get returns the object called name.
func (c *Catalog) Get(name string) (Object, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.tree.Get(Object{Name: name})
}

// Stat is Get, but returns ErrNotFound for a missing name.
func (c *Catalog) Stat(name string) (Object, error) {
	o, exists := c.Get(name)
	if !exists {
		return o, ErrNotFound
	}
	return o, nil
}

// Set adds o, in place of any object of the same name.
func (c *Catalog) Set(o Object) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old, _ := c.tree.Set(o)
	c.bytes += o.Size - old.Size
}

// Remove drops the object called name, if there is one.
func (c *Catalog) Remove(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old, _ := c.tree.Delete(Object{Name: name})
	c.bytes -= old.Size
}

// Gauges returns the number of objects and the sum of their sizes.
func (c *Catalog) Gauges() []Gauge {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return []Gauge{{"objects", "objects stored", int64(c.tree.Len())}, {"object_bytes", "the sum of their sizes", c.bytes}}
}

// List returns one page. It costs a seek for the page and one for each rolled-up
// prefix, however many other names there are.
func (c *Catalog) List(q Query) Page {
	c.mu.RLock()
	defer c.mu.RUnlock()
	var page Page
	last := ""
	for from, seek := max(q.Prefix, q.After+"\x00"), q.Limit > 0; seek; {
		seek = false
		c.tree.Ascend(Object{Name: from}, func(o Object) bool {
			rest, ok := strings.CutPrefix(o.Name, q.Prefix)
			if !ok {
				return false
			}
			if i := strings.Index(rest, q.Delimiter); q.Delimiter != "" && i >= 0 {
				o.Name = o.Name[:len(q.Prefix)+i+len(q.Delimiter)]
				from, seek = o.Name+"\xff", true // names are UTF-8, so this is past the whole prefix
				if o.Name <= q.After {
					return false
				}
			}
			if len(page.Objects)+len(page.Prefixes) == q.Limit {
				page.Next = last
				seek = false
				return false
			}
			last = o.Name
			if seek {
				page.Prefixes = append(page.Prefixes, o.Name)
			} else {
				page.Objects = append(page.Objects, o)
			}
			return !seek
		})
	}
	return page
}
