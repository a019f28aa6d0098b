package ui

import (
	"context"
	"errors"
	"sync"
	"time"

	"tabletrail"
)

// reopenEvery is how long one opening of the database serves new calls. An open database keeps every file that it
// has seen, so it is closed this often, however busy the page. Closing is also when it cleans up.
const reopenEvery = 15 * time.Second

// errNoDatabase means that the page has yet to make, copy or open one.
var errNoDatabase = errors.New("no database is open")

// A reopener opens the database when a call needs it, and closes it again every so often.
type reopener struct {
	period time.Duration
	// ended is done once the server stops.
	ended   context.Context
	end     func()
	closing sync.WaitGroup

	mu      sync.Mutex
	dir     string
	reopen  func() (*tabletrail.DB, error)
	current *openDB
}

// An openDB is one opening of the database, and the calls that use it.
type openDB struct {
	db    *tabletrail.DB
	users sync.WaitGroup
}

func newReopener(period time.Duration) *reopener {
	r := &reopener{period: period}
	r.ended, r.end = context.WithCancel(context.Background())
	return r
}

// adopt makes db the database for good, and takes over the closing of it.
func (r *reopener) adopt(db *tabletrail.DB) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dir != "" {
		return errors.Join(errors.New("this page has a database already: "+r.dir), db.Close())
	}
	r.dir, r.reopen = db.Dir(), db.Reopener()
	r.begin(db)
	return nil
}

// begin makes db the one that new calls get, and closes it once its time is up and they have ended. The caller holds mu.
func (r *reopener) begin(db *tabletrail.DB) {
	current := &openDB{db: db}
	r.current = current
	r.closing.Go(func() {
		select {
		case <-time.After(r.period):
		case <-r.ended.Done():
		}
		r.mu.Lock()
		r.current = nil
		r.mu.Unlock()
		current.users.Wait()
		_ = db.CloseContext(r.ended) // all that the calls changed is on disk already
	})
}

// use calls do with the database, which stays open until it returns.
func (r *reopener) use(do func(*tabletrail.DB) error) error {
	open, err := r.acquire()
	if err != nil {
		return err
	}
	defer open.users.Done()
	return do(open.db)
}

func (r *reopener) acquire() (*openDB, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dir == "" || r.ended.Err() != nil {
		return nil, errNoDatabase
	}
	if r.current == nil {
		db, err := r.reopen()
		if err != nil {
			return nil, err
		}
		if db.Dir() != r.dir { // Open looks in the folders above, too
			return nil, errors.Join(errors.New("the database is no longer in "+r.dir), db.Close())
		}
		r.begin(db)
	}
	r.current.users.Add(1)
	return r.current, nil
}

// close waits for every opening to be closed.
func (r *reopener) close() {
	r.end()
	r.closing.Wait()
}
