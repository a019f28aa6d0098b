package filestore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"

	"tabletrail/internal/data/value"
)

// AddBlob holds a blob's bytes, and returns the cell that stands for them. Its name follows from the bytes, so laptops
// that convert the same blob agree.
func (s *Store) AddBlob(ctx context.Context, blob []byte) (value.Value, error) {
	sum := sha256.Sum256(blob)
	f, err := s.Add(ctx, fmt.Sprintf("%x%s", sum[:6], extensionOf(blob)), bytes.NewReader(blob))
	return f.Value(), err
}

func extensionOf(data []byte) string {
	return map[string]string{
		"image/jpeg":      ".jpg",
		"image/png":       ".png",
		"image/gif":       ".gif",
		"image/webp":      ".webp",
		"application/pdf": ".pdf",
		"audio/wave":      ".wav",
		"audio/mpeg":      ".mp3",
		"video/mp4":       ".mp4",
	}[http.DetectContentType(data)]
}
