package ui

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"tabletrail"
)

// startState is what the page shows while it has no database.
type startState struct {
	Surveys []survey `json:"surveys"`
	// Copying is the folder of a copy that is under way, and Problem says why the last one failed.
	Copying string `json:"copying"`
	Problem string `json:"problem"`
}

type survey struct {
	Name   string `json:"name"`
	Folder string `json:"folder"`
}

// setups runs one way of getting a database at a time. A copy may take an hour, so it outlives its request and its tab.
type setups struct {
	mu      sync.Mutex
	folder  string
	cancel  func()
	problem string
}

func (s *setups) state() *startState {
	s.mu.Lock()
	state := &startState{Surveys: []survey{}, Copying: s.folder, Problem: s.problem}
	s.mu.Unlock()
	for _, dir := range tabletrail.Remembered() {
		state.Surveys = append(state.Surveys, survey{filepath.Base(dir), dir})
	}
	return state
}

func (s *setups) run(lifetime context.Context, folder string, do func(context.Context) error) error {
	ctx, cancel := context.WithCancel(lifetime)
	defer cancel()
	s.mu.Lock()
	if s.folder != "" {
		defer s.mu.Unlock()
		return errors.New("a survey is being copied already, to " + s.folder)
	}
	s.folder = folder
	s.cancel = cancel
	s.problem = ""
	s.mu.Unlock()

	err := do(ctx)
	if err != nil && ctx.Err() != nil {
		err = errors.New("the copy was stopped. With the same folder, it goes on from where it was")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.folder = ""
	if err != nil {
		s.problem = explain(err)
	}
	return err
}

func (s *setups) stop(context.Context, nothing) (nothing, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cancel != nil {
		s.cancel()
	}
	return nothing{}, nil
}

// A setup says how to get a database: How is "join", "clone", "create" or "open". Invitation is the text of that file.
type setup struct{ How, Folder, Invitation, Remote, Endpoint, Seed, From string }

// setUp returns the call that gives a page without a database one.
func (s *Server) setUp(lifetime context.Context) func(context.Context, setup) (nothing, error) {
	return func(_ context.Context, in setup) (nothing, error) {
		if err := s.databases.use(func(*tabletrail.DB) error { return nil }); !errors.Is(err, errNoDatabase) {
			return nothing{}, errors.New("this page has a database already")
		}
		in.Folder = s.fullPath(in.Folder)
		in.Seed = s.fullPath(in.Seed)
		in.From = s.fullPath(in.From)
		if in.Folder == "" {
			return nothing{}, errors.New("name a folder")
		}
		return nothing{}, s.setups.run(lifetime, in.Folder, func(ctx context.Context) error {
			db, err := in.open(ctx)
			if err != nil {
				return err
			}
			return s.adopt(db)
		})
	}
}

func (in setup) open(ctx context.Context) (*tabletrail.DB, error) {
	switch in.How {
	case "join":
		inv, err := tabletrail.ParseInvitation([]byte(in.Invitation))
		if err != nil {
			return nil, err
		}
		return tabletrail.Join(ctx, inv, in.Folder, tabletrail.JoinOptions{Seed: in.Seed, From: in.From})
	case "clone":
		url := unquoted(in.Remote)
		if err := tabletrail.RequireAbsolute(url); err != nil {
			return nil, err
		}
		return tabletrail.Clone(ctx, url, in.Folder, tabletrail.CloneOptions{Endpoint: in.Endpoint, Seed: in.Seed})
	case "create":
		return tabletrail.Init(ctx, in.Folder)
	case "open":
		return tabletrail.Open(in.Folder)
	default:
		return nil, fmt.Errorf("%q is not join, clone, create or open", in.How)
	}
}

// adopt makes db the page's database, and one of those that it offers the next time.
func (s *Server) adopt(db *tabletrail.DB) error {
	_ = db.Remember() // it can still be opened by its folder
	return s.databases.adopt(db)
}
