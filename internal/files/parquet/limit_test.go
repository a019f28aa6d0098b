package parquet

import (
	"bytes"
	"testing"

	"tabletrail/internal/base/must"
)

func TestAPageIsUnpackedOnlyToTheSizeInItsHeader(t *testing.T) {
	page := bytes.Repeat([]byte("heron"), 200_000)
	for _, codec := range boundedCodecs() {
		packed := must.Get(codec.Encode(nil, page))
		if _, err := codec.Decode(make([]byte, 1000), packed); err == nil {
			t.Errorf("%v unpacked too much", codec)
		}
		if got, err := codec.Decode(make([]byte, len(page)), packed); err != nil || !bytes.Equal(got, page) {
			t.Errorf("%v: %v", codec, err)
		}
	}
}
