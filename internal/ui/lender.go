package ui

import (
	"context"
	"errors"
	"sync"
	"time"

	"tabletrail"
)

// loanPeriod is how long one opening of the database serves new calls. An open database keeps every file that it
// has seen, so it is closed this often, however busy the page. Closing is also when it cleans up.
const loanPeriod = 15 * time.Second

// errNoDatabase means that the page has yet to make, copy or open one.
var errNoDatabase = errors.New("no database is open")

// A lender opens the database when a call needs it.
type lender struct {
	period time.Duration
	// ended is done once the server stops.
	ended   context.Context
	end     func()
	closing sync.WaitGroup

	mu      sync.Mutex
	dir     string
	current *loan
}

type loan struct {
	db    *tabletrail.DB
	users sync.WaitGroup
}

func newLender(period time.Duration) *lender {
	l := &lender{period: period}
	l.ended, l.end = context.WithCancel(context.Background())
	return l
}

// adopt makes db the database for good, and takes over the closing of it.
func (l *lender) adopt(db *tabletrail.DB) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dir != "" {
		return errors.Join(errors.New("this page has a database already: "+l.dir), db.Close())
	}
	l.dir = db.Dir()
	l.begin(db)
	return nil
}

// begin starts a loan, and sees to its end. The caller holds mu.
func (l *lender) begin(db *tabletrail.DB) {
	current := &loan{db: db}
	l.current = current
	l.closing.Go(func() {
		select {
		case <-time.After(l.period):
		case <-l.ended.Done():
		}
		l.mu.Lock()
		l.current = nil
		l.mu.Unlock()
		current.users.Wait()
		_ = db.CloseContext(l.ended) // all that the calls changed is on disk already
	})
}

// lend calls use with the database, which stays open until it returns.
func (l *lender) lend(use func(*tabletrail.DB) error) error {
	borrowed, err := l.borrow()
	if err != nil {
		return err
	}
	defer borrowed.users.Done()
	return use(borrowed.db)
}

func (l *lender) borrow() (*loan, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dir == "" || l.ended.Err() != nil {
		return nil, errNoDatabase
	}
	if l.current == nil {
		db, err := tabletrail.Open(l.dir)
		if err != nil {
			return nil, err
		}
		if db.Dir() != l.dir { // Open looks in the folders above, too
			return nil, errors.Join(errors.New("the database is no longer in "+l.dir), db.Close())
		}
		l.begin(db)
	}
	l.current.users.Add(1)
	return l.current, nil
}

// close waits for all loans to end.
func (l *lender) close() {
	l.end()
	l.closing.Wait()
}
