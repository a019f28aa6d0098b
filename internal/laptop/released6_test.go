package laptop_test

import (
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// This is the test of testdata/released/6-records.zip, which make6-records had 0.6.0 write.

func TestRecordsOfFormat6StillDecideAMerge(t *testing.T) {
	dir := apitest.UnpackReleased(t, "6-records.zip")
	ana := openAs(t, dir, "ana", "ana")
	must.Do(ana.SetHome(t.Context(), "origin", tabletrail.HomeOptions{})) // unpacking has made a copy of it

	ben := openAs(t, dir, "ben", "ben")
	must.Get(ben.Sync(t.Context(), tabletrail.SyncOptions{}))

	// The two additions and the deletion of an archived row wait. The equal corrections don't.
	apitest.WantAnswers(t, ben, map[string]string{
		"SELECT group_concat(bird || ' ' || n, ', ') FROM counts":            "coot 6, heron 6, snipe 5",
		"SELECT group_concat(row_key, ' ' ORDER BY row_key) FROM trail_held": `["coot"] ["rail"]`,
	})
}
