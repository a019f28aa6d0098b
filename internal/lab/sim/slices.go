package sim

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
)

// fileOfSlice returns the name of the file that a slice is of, and any other name as it is.
func fileOfSlice(name string) string {
	file, _, _ := strings.Cut(name, ".")
	return file
}

// readRange returns some of a file, which the host has whole or in slices. Any two slices must agree, since a reader may
// take either. Bytes that no slice has are zero.
func (h *host) readRange(name string, o bucket.GetOptions) ([]byte, error) {
	ctx := context.Background()
	whole, err := h.files.Get(ctx, name, o)
	if err == nil {
		return whole.Data, nil
	}
	var data []byte
	parts := map[string]int{}
	for _, f := range must.Get(h.files.List(ctx, name+".")).Files {
		var start, end int
		if _, err := fmt.Sscanf(f.Name[len(name):], ".%d-%d", &start, &end); err != nil || int64(end-start) != f.Size {
			return nil, fmt.Errorf("%s is no slice of %d bytes", f.Name, f.Size)
		}
		data = append(data, make([]byte, max(0, end-len(data)))...)
		copy(data[start:], must.Get(h.files.Get(ctx, f.Name, bucket.GetOptions{})).Data)
		parts[f.Name] = start
	}
	if len(parts) == 0 {
		return nil, err
	}
	for slice, start := range parts {
		if !bytes.HasPrefix(data[start:], must.Get(h.files.Get(ctx, slice, bucket.GetOptions{})).Data) {
			return nil, fmt.Errorf("the slices of %s disagree", name)
		}
	}
	start, end := o.Clip(int64(len(data)))
	return data[start:end], nil
}
