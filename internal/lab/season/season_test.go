package season

import "testing"

func TestOnlyWholeBacklogsCutLaptopsOff(t *testing.T) {
	settings := Settings{Seed: 1, Laptops: 9, Days: 10, SyncEvery: 3, ReviewEvery: 7, NewRows: 4, HotRows: 6}
	rows, err := Play(t.Context(), t.TempDir(), settings)
	if err != nil {
		t.Fatal(err)
	}
	if rows.Syncs != 30 || rows.SyncsInReview == 0 || rows.RowsHeld != rows.SyncsInReview || rows.MostCutOff > 0 || rows.Ages[len(rows.Ages)-1] > 3 {
		t.Errorf("with rows held: %+v", rows)
	}
	settings.HoldBacklog = true
	whole, err := Play(t.Context(), t.TempDir(), settings)
	if err != nil {
		t.Fatal(err)
	}
	if whole.RowsHeld != 5*whole.SyncsInReview || whole.MostCutOff == 0 || whole.Ages[len(whole.Ages)-1] <= 3 {
		t.Errorf("with backlogs held: %+v", whole)
	}
}

func TestTalliesEndRightAndClashOnlyIfSomeAreSet(t *testing.T) {
	for _, counting := range []Counting{
		{Tallies: 2},
		{Tallies: 2, Typed: 15, Imported: 15},
		{Tallies: 2, Typed: 15, Imported: 15, Recounts: true},
	} {
		got, err := Play(t.Context(), t.TempDir(), Settings{Seed: 1, Laptops: 9, Days: 21, SyncEvery: 3, ReviewEvery: 7, NewRows: 1, HotRows: 6, Counting: counting})
		if err != nil {
			t.Fatal(err)
		}
		if got.Sightings == 0 || got.Counted != got.Sightings || (got.CountClashes > 0) != (counting.Typed > 0) {
			t.Errorf("%+v: %+v", counting, got.CountResult)
		}
	}
}
