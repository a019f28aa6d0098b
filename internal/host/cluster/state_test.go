package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"tabletrail/internal/host"
	"tabletrail/internal/host/cluster/bodies"
)

func filled(tb testing.TB, objects int) *state {
	s := new(state)
	if err := s.Restore(nil); err != nil {
		tb.Fatal(err)
	}
	for i := range objects {
		s.Load().Set(host.Object{Name: fmt.Sprintf("bucket/survey/packs/%040d", i), Size: 9500, ETag: fmt.Sprintf("%032d", i), Body: bodies.NewID(1)})
	}
	return s
}

// Nodes delete unnamed bodies from before the horizon, so naming one later would lose it.
func TestHorizonSurvivesASnapshotAndRefusesLatePuts(t *testing.T) {
	apply := func(s *state, c command) error {
		data, _ := json.Marshal(c)
		return s.Apply(data)
	}
	before := filled(t, 2500)
	after := new(state)
	err := errors.Join(apply(before, command{Horizon: 10}), apply(before, command{Horizon: 5}))
	data, failure := before.Snapshot()()
	if err := errors.Join(err, failure, after.Restore(data)); err != nil {
		t.Fatal(err)
	}
	if got := slices.Collect(after.Load().objects()); len(got) != 2500 || !slices.Equal(got, slices.Collect(before.Load().objects())) {
		t.Errorf("the snapshot changed the objects: %d came back", len(got))
	}
	for born, want := range map[uint64]error{9: errTooSlow, 10: nil} {
		name := fmt.Sprint("b/", born)
		err := apply(after, command{Put: &host.Object{Name: name, Body: bodies.NewID(born)}})
		if _, exists := after.Load().Get(name); !errors.Is(err, want) || exists != (want == nil) {
			t.Errorf("born at %d: %v, exists %t", born, err, exists)
		}
	}
}

func BenchmarkSnapshot(b *testing.B) {
	for _, objects := range []int{100_000, 1_000_000} {
		s := filled(b, objects)
		b.Run(fmt.Sprint(objects), func(b *testing.B) {
			for b.Loop() {
				if _, err := s.Snapshot()(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
