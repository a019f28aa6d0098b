package remote_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
)

// verifyVia checks the host over a link.
func verifyVia(l *sim.Rig, link *sim.Tap) (v upkeep.Verified, err error) {
	err = l.Via(link).Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) (err error) {
		v, err = upkeep.Verify(ctx, h, false)
		return err
	})
	return v, err
}

// cutAtLastPack returns a link that fails, after a while, to read the pack of one more sync.
func (o *office) cutAtLastPack() *sim.Tap {
	before := o.files()
	o.Save(o.change(packRows))
	after := o.files()
	return &sim.Tap{Bucket: o.Host, Before: func(_, name string) error {
		isPack := strings.HasPrefix(name, format.FilesFolder) && bytes.HasPrefix(after[name], format.PackHeader())
		if isPack && before[name] == nil {
			time.Sleep(time.Second)
			return bucket.ErrUnreachable
		}
		return nil
	}}
}

func TestVerifyThatWasCutShortTrustsNothingThatItHadRead(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.work(4)
		if _, err := verifyVia(o.Rig, o.cutAtLastPack()); !errors.Is(err, bucket.ErrUnreachable) {
			t.Fatal(err)
		}
		o.eachSpoilt(string(format.PackHeader()), func(name string) {
			if v := o.Copy().Audit(false); len(v.Damage) == 0 {
				t.Errorf("with %s spoilt, it finds %+v", name, v)
			}
		})
	})
}
