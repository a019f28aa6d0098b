package remote_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
	"testing"
	"time"
)

// verifyVia checks the host over a link, and returns how many bytes that downloaded.
func verifyVia(l *sim.Rig, link *sim.Tap) (v upkeep.Verified, down int64, err error) {
	err = l.Via(link).Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) (err error) {
		v, err = upkeep.Verify(ctx, h, false)
		return err
	})
	return v, link.Down.Load(), err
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

func TestVerifyGoesOnFromWhereItWasCutShort(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		behind := o.Copy()
		o.work(12)
		cut := o.cutAtLastPack()
		whole, all, err := verifyVia(o.Copy(), &sim.Tap{Bucket: o.Host})
		o.Must(err)
		for _, l := range []*sim.Rig{o.Rig, behind} {
			if _, _, err := verifyVia(l, cut); !errors.Is(err, bucket.ErrUnreachable) {
				t.Fatal(err)
			}
		}
		late := o.Copy()
		v, down, err := verifyVia(o.Rig, &sim.Tap{Bucket: o.Host})
		if err != nil || v.Damage != nil || v.Commits != whole.Commits || v.Resumed != v.Records-1 || down > all/2 {
			t.Errorf("going on took %d bytes of %d: %+v, %v", down, all, v, err)
		}
		if v := behind.Audit(false); v.Damage != nil || v.Commits != whole.Commits {
			t.Errorf("a laptop that lacks the commits finds %+v", v)
		}
		if v := o.Audit(false); v.Resumed > 0 {
			t.Errorf("the check after a finished one finds %+v", v)
		}
		time.Sleep(8 * 24 * time.Hour)
		if v := late.Audit(false); v.Resumed > 0 {
			t.Errorf("a check of the next week finds %+v", v)
		}
	})
}

func TestVerifyThatGoesOnStillNamesDamage(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.work(4)
		cut := o.cutAtLastPack()
		o.eachSpoilt(string(format.PackHeader()), func(name string) {
			l := o.Copy()
			if _, _, err := verifyVia(l, cut); err == nil {
				t.Fatal("the check was not cut short")
			}
			if v := l.Audit(false); len(v.Damage) == 0 {
				t.Errorf("with %s spoilt, it finds %+v", name, v)
			}
		})
	})
}
