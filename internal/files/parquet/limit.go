package parquet

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	pq "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"tabletrail/internal/files/grid"
)

// The library unpacks a page of every column at once, however large. So the pages' headers are read first.

// valueSize is what the library takes for a value beside its bytes, at most.
const valueSize = 24

// rowsAtOnce is how many rows are read in one call.
const rowsAtOnce = 128

// checkPages refuses a file whose rows can't be read within the limits.
func checkPages(in grid.Input, file *pq.File) error {
	var cells int64
	for _, group := range file.Metadata().RowGroups {
		var held int64
		for _, column := range group.Columns {
			var need pageNeed
			if err := guard(func() error { return need.read(in.Data, &column.MetaData) }); err != nil {
				return err
			}
			held += need.dictionary + need.largest + need.values/max(group.NumRows/rowsAtOnce, 1)*valueSize
			cells += need.values * grid.CellOverhead
		}
		if err := errors.Join(in.CheckHeld("the pages of one row group", held), in.CheckCells(cells)); err != nil {
			return err
		}
	}
	return nil
}

// A pageNeed is what one column of a row group unpacks to.
type pageNeed struct{ dictionary, largest, values int64 }

func (n *pageNeed) read(data *io.SectionReader, column *format.ColumnMetaData) error {
	start := column.DataPageOffset
	if column.DictionaryPageOffset != 0 {
		start = column.DictionaryPageOffset
	}
	pages := io.NewSectionReader(data, start, column.TotalCompressedSize)
	buffered := bufio.NewReaderSize(pages, 512)
	for {
		if _, err := buffered.Peek(1); err != nil {
			return nil // if it is more than the column's end, the library meets it too
		}
		var header format.PageHeader
		if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(buffered)).Decode(&header); err != nil {
			return err
		}
		if header.CompressedPageSize < 0 || int64(header.CompressedPageSize) > data.Size() {
			return errors.New("a page has an impossible size")
		}
		n.add(&header)
		if _, err := pages.Seek(int64(header.CompressedPageSize)-int64(buffered.Buffered()), io.SeekCurrent); err != nil {
			return err
		}
		buffered.Reset(pages)
	}
}

func (n *pageNeed) add(header *format.PageHeader) {
	const leastUnpacked = 8 // a run of equal values takes no room until it is decoded
	values := int64(max(header.DataPageHeader.V.NumValues, header.DataPageHeaderV2.V.NumValues, 0))
	size := max(int64(header.UncompressedPageSize), leastUnpacked*max(values, int64(header.DictionaryPageHeader.V.NumValues)))
	if header.Type == format.DictionaryPage {
		n.dictionary += size
	} else {
		n.largest = max(n.largest, size)
	}
	n.values += values
}

// A boundedCodec unpacks a page to little more than its header has said. It is not safe for concurrent use.
type boundedCodec struct {
	compress.Codec
	open func(io.Reader) (io.Reader, error)
}

// boundedCodecs replace those that the library would let unpack a page to any size.
func boundedCodecs() []compress.Codec {
	var forGzip gzip.Reader
	var forBrotli brotli.Reader
	forZstd, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)) // the options are valid
	return []compress.Codec{
		boundedCodec{&pq.Gzip, func(r io.Reader) (io.Reader, error) { return &forGzip, forGzip.Reset(r) }},
		boundedCodec{&pq.Brotli, func(r io.Reader) (io.Reader, error) { return &forBrotli, forBrotli.Reset(r) }},
		boundedZstd{&pq.Zstd, forZstd},
	}
}

// Decode is given a dst with room for the size in the page's header.
func (c boundedCodec) Decode(dst, src []byte) ([]byte, error) {
	if len(src) == 0 {
		return dst[:0], nil
	}
	r, err := c.open(bytes.NewReader(src))
	if err != nil {
		return nil, err
	}
	page := &fullBuffer{dst[:0]}
	_, err = io.Copy(page, r)
	return page.data, err
}

// A boundedZstd is a boundedCodec whose decoder keeps to the room that it is given.
type boundedZstd struct {
	compress.Codec
	decoder *zstd.Decoder
}

func (c boundedZstd) Decode(dst, src []byte) ([]byte, error) {
	return c.decoder.DecodeAll(src, dst[:0])
}

// A fullBuffer takes only as much as it has room for.
type fullBuffer struct{ data []byte }

func (b *fullBuffer) Write(more []byte) (int, error) {
	if len(more) > cap(b.data)-len(b.data) {
		return 0, errors.New("a page unpacks to more than its header says")
	}
	b.data = append(b.data, more...)
	return len(more), nil
}
