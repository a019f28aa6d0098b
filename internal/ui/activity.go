package ui

import (
	"context"
	"slices"
	"sync"

	"tabletrail/internal/base/progress"
)

// activity is the long work that is under way, for any call.
type activity struct {
	mu    sync.Mutex
	tasks []*progress.Task
}

// watch returns a context whose tasks the activity lists.
func (a *activity) watch(ctx context.Context) context.Context {
	return progress.Watch(ctx, func(t *progress.Task) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.tasks = append(slices.DeleteFunc(a.tasks, func(t *progress.Task) bool {
			_, _, ended := t.State()
			return ended
		}), t)
	})
}

type taskState struct {
	Label string        `json:"label"`
	Unit  progress.Unit `json:"unit"`
	Done  int64         `json:"done"`
	Total int64         `json:"total"`
	// Left is in seconds, and 0 if it can't be told.
	Left int64 `json:"left"`
}

type activityState struct {
	Tasks []taskState `json:"tasks"`
	Sync  syncStage   `json:"sync"`
}

// underWay says what is going on. It doesn't touch the database, so it is always quick.
func (s *Server) underWay(context.Context, nothing) (activityState, error) {
	state := activityState{Tasks: []taskState{}, Sync: s.syncs.memory().stage}
	s.activity.mu.Lock()
	defer s.activity.mu.Unlock()
	for _, t := range s.activity.tasks {
		if done, total, ended := t.State(); !ended {
			state.Tasks = append(state.Tasks, taskState{t.Label, t.Unit, done, total, int64(t.Left().Seconds())})
		}
	}
	return state, nil
}
