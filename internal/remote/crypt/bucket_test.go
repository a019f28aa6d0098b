package crypt_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/buckettest"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/remote/crypt"
)

// The sizes of a block, and of the text in it.
const (
	blockText = 8192
	blockSize = blockText + 40
)

// newHost returns what opens a new encrypted host, as one laptop.
func newHost(t *testing.T) func(files bucket.Bucket) bucket.Bucket {
	l := must.Get(apitest.NewLaptop(t, func(dir string) (*tabletrail.DB, error) { return tabletrail.Init(t.Context(), dir) }))
	must.Do(l.DB.AddEncryptedRemote(t.Context(), "origin", t.TempDir(), "", tabletrail.Key{}))
	r := repoOf(l)
	return func(files bucket.Bucket) bucket.Bucket { return must.Get(crypt.Wrap(files, r, "origin", nil)) }
}

func TestConforms(t *testing.T) {
	buckettest.Run(t, buckettest.Host{Files: 50, New: func(t *testing.T) func() bucket.Bucket {
		open, files := newHost(t), bucket.NewMemory()
		return func() bucket.Bucket { return open(files) }
	}})
}

func TestAnyRangeOfAnySize(t *testing.T) {
	b := newHost(t)(bucket.NewMemory())
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 1, blockText - 1, blockText, blockText + 1, 3 * blockText, 30_000} {
		for _, name := range []string{"packs/a", "manifest"} {
			data := buckettest.Noise(size)
			must.Do(b.Delete(t.Context(), name))
			must.Do(b.Put(t.Context(), name, data))
			if listed := must.Get(b.List(t.Context(), name)).Files[0].Size; listed != int64(size) {
				t.Fatalf("%s of %d bytes is listed with %d", name, size, listed)
			}
			for range 100 {
				near := func() int64 { return max(0, random.Int64N(5)*blockText+random.Int64N(5)-2) }
				opt := bucket.GetOptions{Offset: near(), Length: near()}
				start, end := opt.Clip(int64(size))
				if got := must.Get(b.Get(t.Context(), name, opt)); !bytes.Equal(got.Data, data[start:end]) || got.Size != int64(size) {
					t.Fatalf("%+v of %s, which has %d bytes, gave %d of %d", opt, name, size, len(got.Data), got.Size)
				}
			}
		}
	}
}

func TestChangedBlocksGiveOnlyZeros(t *testing.T) {
	files := bucket.NewMemory()
	b := newHost(t)(files)
	text := buckettest.Noise(3 * blockText)
	must.Do(b.Put(t.Context(), "a", text))
	must.Do(b.Put(t.Context(), "b", text))
	stored := must.Get(files.Get(t.Context(), "a", bucket.GetOptions{})).Data
	sealed, plain := slices.Collect(slices.Chunk(stored, blockSize)), slices.Collect(slices.Chunk(text, blockText))
	zeros := make([]byte, blockText)
	flipped := func(at int) []byte {
		changed := bytes.Clone(stored)
		changed[blockSize+at] ^= 1
		return changed
	}
	secondIsZeros := slices.Concat(plain[0], zeros, plain[2])
	for what, c := range map[string]struct{ stored, want []byte }{
		"a bit of the key's id": {flipped(0), secondIsZeros},
		"a bit of the nonce":    {flipped(12), secondIsZeros},
		"a bit of the text":     {flipped(100), secondIsZeros},
		"a bit of the tag":      {flipped(blockSize - 1), secondIsZeros},
		"two blocks exchanged":  {slices.Concat(sealed[1], sealed[0], sealed[2]), slices.Concat(zeros, zeros, plain[2])},
		"the last block gone":   {stored[:2*blockSize], slices.Concat(plain[0], zeros)},
		"a stub of a block":     {stored[:blockSize+7], slices.Concat(plain[0], zeros[:1])},
		"another file's blocks": {must.Get(files.Get(t.Context(), "b", bucket.GetOptions{})).Data, slices.Concat(zeros, zeros, zeros)},
	} {
		must.Do(files.Delete(t.Context(), "a"))
		must.Do(files.Put(t.Context(), "a", c.stored))
		if got, err := b.Get(t.Context(), "a", bucket.GetOptions{}); err != nil || !bytes.Equal(got.Data, c.want) {
			t.Errorf("%s: got other bytes, %d of them, and %v", what, len(got.Data), err)
		}
	}
}

// A cutBucket ends each download in the second block.
type cutBucket struct{ bucket.Bucket }

func (b cutBucket) Get(ctx context.Context, name string, opt bucket.GetOptions) (bucket.Object, error) {
	got := must.Get(b.Bucket.Get(ctx, name, opt))
	got.Data = got.Data[:blockSize+100]
	return got, bucket.ErrStalled
}

func TestACutDownloadKeepsItsWholeBlocks(t *testing.T) {
	open, files := newHost(t), bucket.NewMemory()
	text := buckettest.Noise(3 * blockText)
	must.Do(open(files).Put(t.Context(), "a", text))
	got, err := open(cutBucket{files}).Get(t.Context(), "a", bucket.GetOptions{Offset: 10})
	if !errors.Is(err, bucket.ErrStalled) || !bytes.Equal(got.Data, text[10:blockText]) {
		t.Errorf("got %d bytes and %v", len(got.Data), err)
	}
}
