package ship_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// owe gives a laptop files of these sizes to send.
func owe(l *sim.Rig, sizes ...int) (files []value.File) {
	l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
		var debts []repo.Debt
		for _, size := range sizes {
			f, err := r.Files.Add(ctx, "photo.jpg", bytes.NewReader(picture(size)))
			l.Must(err)
			files, debts = append(files, f), append(debts, repo.Debt{File: f})
		}
		return r.Owe(ctx, debts)
	}))
	return files
}

func picture(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(chunk.Sum(fmt.Append(nil, size))).Read(data)
	return data
}

func send(l *sim.Rig) error {
	return l.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error {
		_, err := h.ReadManifest(ctx)
		if err == nil {
			_, err = ship.Send(ctx, h, chunk.Hash{}, nil)
		}
		return err
	})
}

func open(l *sim.Rig, f value.File) error {
	return l.Online(func(ctx context.Context, r *repo.Repo, h *remote.Client) error {
		fetcher := ship.Fetcher{Repo: r, Dial: func(context.Context, string) (*remote.Client, error) { return h, nil }}
		reader, err := fetcher.Open(ctx, f)
		if err != nil {
			return err
		}
		data, err := io.ReadAll(reader)
		if err == nil && !bytes.Equal(data, picture(int(f.Size))) {
			l.T.Fatalf("%s has other bytes", f)
		}
		return errors.Join(err, reader.Close())
	})
}

func expectSaved(l *sim.Rig, files []value.File) {
	l.T.Helper()
	clone := l.Clone()
	for _, f := range files {
		l.Must(open(clone, f))
	}
}

// piecesOnly returns a link that carries so many requests of one kind for pieces, and counts them.
func piecesOnly(host bucket.Bucket, kind string, most int64) (*sim.Tap, *atomic.Int64) {
	var pieces atomic.Int64
	return &sim.Tap{Bucket: host, Before: func(k, name string) error {
		if k == kind && strings.HasPrefix(name, format.PiecesFolder) && pieces.Add(1) > most {
			time.Sleep(time.Second) // the others arrive
			return bucket.ErrUnreachable
		}
		return nil
	}}, &pieces
}

func count(l *sim.Rig, folder string) int {
	listing, err := l.Host.List(l.T.Context(), folder)
	l.Must(err)
	return len(listing.Files)
}

const tenPieces = 10 * format.PieceSize

func TestUploadsAndDownloadsGoOnWhereTheyWereCut(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		ana := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "a"})
		ben := ana.Clone()
		files := owe(ana, tenPieces)
		cut, _ := piecesOnly(ana.Host, "put", 6)
		if send(ana.Via(cut)) == nil || !errors.Is(open(ben, files[0]), ship.ErrNotSent) {
			t.Fatal("six pieces passed for ten")
		}
		whole, pieces := piecesOnly(ana.Host, "put", 99)
		ana.Must(send(ana.Via(whole)))
		if pieces.Load() != 4 {
			t.Errorf("%d pieces were sent after six of ten", pieces.Load())
		}

		cut = &sim.Tap{Bucket: ana.Host, Before: func(_, name string) error {
			if strings.HasSuffix(name, "/7") {
				return bucket.ErrUnreachable
			}
			return nil
		}}
		if open(ben.Via(cut), files[0]) == nil {
			t.Fatal("seven pieces passed for ten")
		}
		whole, pieces = piecesOnly(ana.Host, "get", 99)
		ben.Must(open(ben.Via(whole), files[0]))
		if pieces.Load() != 3 {
			t.Errorf("%d pieces were fetched after seven of ten", pieces.Load())
		}
	})
}

func TestASendThatIsCutAtAnyRequestStoresEachFileOnce(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		for requests, done := 0, false; !done; requests++ {
			ana := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "a"})
			files := owe(ana, 0, 1, format.PieceSize-1, format.PieceSize)
			done = send(ana.Via(sim.Dying(ana.Host, requests))) == nil
			ana.Must(send(ana))
			expectSaved(ana, files)
			if lists, pieces := count(ana, format.ShipmentsFolder), count(ana, format.PiecesFolder); lists != 1 || pieces != 2 {
				t.Fatalf("a cut after %d requests left %d lists and %d pieces", requests, lists, pieces)
			}
		}
	})
}

func TestAPowerCutAtAnyWriteOfASendLosesNoFile(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		for point, done := 1, false; !done; point++ {
			ana := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "a"})
			files := owe(ana, 10, 20)
			ana.Disk.CrashAt(point)
			_ = send(ana)
			done = !ana.Disk.Crashed()
			ana.Disk = ana.Disk.PowerCut(uint64(point % 3))
			ana.Must(send(ana))
			expectSaved(ana, files)
		}
	})
}

func TestCleanupAtAnyMomentTakesNothingThatIsNamed(t *testing.T) {
	for _, moment := range [][2]string{{"put", format.ShipmentsFolder}, {"put", format.PiecesFolder}, {"list", format.PiecesFolder}, {"swap", "manifest"}} {
		t.Run(fmt.Sprint(moment), func(t *testing.T) {
			sim.Bubble(t, func(t *testing.T) {
				ana := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "a"})
				janitor := ana.Clone()
				clean := func() {
					if _, err := janitor.Clean(upkeep.CleanOptions{}); err != nil {
						t.Error(err)
					}
				}
				files := owe(ana, 2*format.PieceSize, 5)
				ana.Must(send(ana.Via(sim.Pausing(ana.Host, moment[0], moment[1], clean))))
				clean()
				expectSaved(ana, files)
				if lists, pieces := count(ana, format.ShipmentsFolder), count(ana, format.PiecesFolder); lists != 1 || pieces != 3 {
					t.Errorf("cleanup left %d lists and %d pieces", lists, pieces)
				}
			})
		})
	}
}

func TestCleanupSparesAYoungUploadAndListsNoSavedPieces(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		ana := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "a"})
		files := owe(ana, 7)
		ana.Must(send(ana))
		owe(ana, tenPieces)
		cut, _ := piecesOnly(ana.Host, "put", 6)
		_ = send(ana.Via(cut))
		for _, left := range []int{7, 1} {
			tap, listings := piecesOnly(ana.Host, "list", 99)
			_, err := ana.Via(tap).Clean(upkeep.CleanOptions{Grace: time.Hour})
			ana.Must(err)
			if pieces := count(ana, format.PiecesFolder); pieces != left || listings.Load() > 2 {
				t.Fatalf("%d pieces are left, not %d, after %d listings", pieces, left, listings.Load())
			}
			time.Sleep(2 * time.Hour)
		}
		expectSaved(ana, files)
	})
}

func TestAResumedSendTrustsNoEarlierAnswer(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		ana := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "a"})
		backup := sim.Backup(t, ana.Host)
		files := owe(ana, tenPieces)
		cut, _ := piecesOnly(ana.Host, "put", 9)
		_ = send(ana.Via(cut))
		backup.Restore(t, ana.Host)
		ana.Must(send(ana))
		expectSaved(ana, files)
	})
}

func TestAColleaguesFilesCostAFetchEightBytesEach(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		ana := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "a"})
		ben := ana.Clone()
		sizes := make([]int, format.MostShipped+100)
		for i := range sizes {
			sizes[i] = i
		}
		files := owe(ana, sizes...)
		ana.Must(send(ana))
		tap := &sim.Tap{Bucket: ana.Host}
		ben.Must(ben.Via(tap).Fetch())
		if most := int64(9 * len(files)); tap.Down.Load() > most {
			t.Errorf("the fetch took %d bytes, which is over %d", tap.Down.Load(), most)
		}
		expectSaved(ana, []value.File{files[0], files[len(files)-1]})
	})
}

func TestARecoveryFromALostLogNamesNothingThatCleanupIsDeleting(t *testing.T) {
	moments := [][2]string{{"put", format.VoidedFolder}, {"list", format.PiecesFolder}, {"delete", format.PiecesFolder}, {"delete", format.ShipmentsFolder}}
	for _, moment := range moments {
		t.Run(fmt.Sprint(moment), func(t *testing.T) {
			sim.Bubble(t, func(t *testing.T) {
				ana := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "a"})
				ben, janitor := ana.Clone(), ana.Clone()
				files := owe(ana, 5)
				noSwap := &sim.Tap{Bucket: ana.Host, Before: func(kind, _ string) error {
					if kind == "swap" {
						return bucket.ErrDenied
					}
					return nil
				}}
				if send(ana.Via(noSwap)) == nil {
					t.Fatal("the shipment was named")
				}
				// Cleanup deletes a whole shipment only if another has its files. That one is then lost with the log.
				before := sim.Backup(t, ana.Host)
				other := ana.Clone()
				owe(other, 5)
				other.Must(send(other))
				after := sim.Backup(t, ana.Host)
				recovered := false
				loseLog := func() {
					for name := range after {
						if _, isOld := before[name]; !isOld {
							ben.Must(ben.Host.Delete(t.Context(), name))
						}
					}
					ben.Must(ben.Host.Delete(t.Context(), format.ManifestName))
					ben.Must(ben.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error {
						done, err := upkeep.Recover(ctx, h)
						recovered = done.Renewed
						return err
					}))
				}
				_, _ = janitor.Via(sim.Pausing(ana.Host, moment[0], moment[1], loseLog)).Clean(upkeep.CleanOptions{})
				if !recovered {
					t.Fatal("there was no recovery")
				}
				for _, l := range []*sim.Rig{ben, ana} {
					_, err := l.Sync()
					l.Must(errors.Join(err, send(l)))
				}
				expectSaved(ana, files)
				ana.Must(ana.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error {
					found, err := ship.Verify(ctx, h, ship.VerifyOptions{})
					return errors.Join(append(found.Damage, err)...)
				}))
			})
		})
	}
}

func TestAPoorLinkSendsManyFilesUnderShortLists(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		ana := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "a"})
		sizes := make([]int, 2000)
		for i := range sizes {
			sizes[i] = i + 1
		}
		files := owe(ana, sizes...)
		ana.Must(send(ana.Via(sim.Far(t.Context(), ana.Host))))
		if lists := count(ana, format.ShipmentsFolder); lists != 2 {
			t.Errorf("they went under %d lists", lists)
		}
		expectSaved(ana, []value.File{files[0], files[len(files)-1]})
	})
}
