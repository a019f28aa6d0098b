package remote_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/transfer"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
)

func TestALargeRecordGoesInSlicesAndOutlivesItsManifest(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		curator := o.Clone()
		o.Must(o.Via(sim.Far(t.Context(), o.Host)).Online(func(ctx context.Context, _ *repo.Repo, client *remote.Client) error {
			_, err := client.Amend(ctx, func(v *remote.View, refs history.Refs) (*format.Manifest, error) {
				rec := &format.Record{Moves: []format.Move{{Ref: format.TagPrefix + "v1", Head: refs[repo.MainBranch]}}}
				for n := range 4000 {
					rec.Moves = append(rec.Moves, format.Move{Ref: fmt.Sprint("a-branch-that-is-deleted-", n)})
				}
				return client.Successor(ctx, v, rec)
			})
			return err
		}))
		stored := transfer.Gather(must.Get(o.Host.List(t.Context(), format.FilesFolder)).Files)
		if !slices.ContainsFunc(stored, func(f transfer.File) bool { return len(f.Names) > 1 }) {
			t.Error("the record went whole")
		}
		o.check()

		files := o.files()
		manifest := files[format.ManifestName]
		files[format.ManifestName] = manifest[:len(manifest)-1]
		files.Restore(t, o.Host)
		o.Must(curator.Online(func(ctx context.Context, _ *repo.Repo, client *remote.Client) error {
			_, err := upkeep.Recover(ctx, client)
			return err
		}))
		must.Get(curator.Sync())
		o.Clone().Expect("v1", o.saved...)
	})
}

func TestAPoorLinkWritesAShortRollAndEveryPlaceIsFound(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		const first = 1000
		const leaves, each = 16, 1000
		o.Must(o.Via(sim.Far(t.Context(), o.Host)).Online(func(ctx context.Context, r *repo.Repo, client *remote.Client) error {
			must.Get(client.ReadManifest(ctx))
			var records []*format.Record
			for n := range uint64(leaves * each) {
				records = append(records, &format.Record{Generation: first + n, ID: client.NewID()})
			}
			put := func(s format.Span, x format.Index) format.Span {
				s, data := client.NewIndexFile(ctx, 0, s, x)
				must.Do(o.Host.Put(ctx, s.String(), data))
				return s
			}
			var spans []format.Span
			for at := uint64(0); at < leaves*each; at += each {
				spans = append(spans, put(format.Span{First: first + at, Last: first + at + each - 1}, format.Index{Records: records[at : at+each]}))
			}
			top := put(format.Span{Level: 1, First: first, Last: first + leaves*each - 1}, format.Index{Spans: spans})
			if seconds := float64(len(o.files()[top.String()])) * 8 / sim.Poor.Up; seconds > 5 {
				t.Errorf("the file takes the link %.0f s", seconds)
			}

			v := &remote.View{Manifest: &format.Manifest{Index: []format.Span{top}}}
			for n := 0; n < len(records); n += each / 3 {
				reader, place := client.Stranger(r), records[n].Mark()
				must.Do(reader.FindPlace(ctx, v, place))
				if has, _ := reader.HasPlace(v, place); !has {
					t.Errorf("record %d was not found", place.Generation)
				}
			}
			return nil
		}))
	})
}
