package sigv4

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

func TestVerifyAgainstTheSDK(t *testing.T) {
	now := time.Date(2026, 3, 1, 23, 59, 0, 0, time.UTC)
	header := func(name, value string) func(*http.Request) {
		return func(r *http.Request) { r.Header.Set(name, value) }
	}
	for _, c := range []struct {
		name       string
		id, secret string
		skew       time.Duration
		change     func(*http.Request)
		want       error
	}{
		{"good", "id", "secret", 14 * time.Minute, nil, nil},
		{"other ID", "other", "secret", 0, nil, ErrUnknownKey},
		{"other secret", "id", "other", 0, nil, ErrMismatch},
		{"fast clock", "id", "secret", 16 * time.Minute, nil, ErrSkewed},
		{"slow clock", "id", "secret", -16 * time.Minute, nil, ErrSkewed},
		{"method", "id", "secret", 0, func(r *http.Request) { r.Method = http.MethodDelete }, ErrMismatch},
		{"path", "id", "secret", 0, func(r *http.Request) { r.URL.Path += "x" }, ErrMismatch},
		{"query", "id", "secret", 0, func(r *http.Request) { r.URL.RawQuery += "&b=1" }, ErrMismatch},
		{"host", "id", "secret", 0, func(r *http.Request) { r.Host = "other" }, ErrMismatch},
		{"condition", "id", "secret", 0, header("If-Match", "other"), ErrMismatch},
		{"payload", "id", "secret", 0, header(PayloadHeader, "00"), ErrMismatch},
		{"unsigned header", "id", "secret", 0, header("X-Amz-Meta-New", "1"), ErrMalformed},
		{"no date", "id", "secret", 0, header("X-Amz-Date", ""), ErrMalformed},
		{"no signature", "id", "secret", 0, header("Authorization", ""), ErrMalformed},
	} {
		r := httptest.NewRequest(http.MethodPut, "http://host:9000/b/a%20b/%C3%A9%2B~?prefix=a%2Fb%20c&a-b=2&a=&z=1", strings.NewReader("body"))
		r.Header.Set("If-Match", `"tag"`)
		r.Header.Set("X-Amz-Meta-Note", "two   spaces")
		r.Header.Set(PayloadHeader, Unsigned)
		signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
		err := signer.SignHTTP(t.Context(), aws.Credentials{AccessKeyID: c.id, SecretAccessKey: c.secret}, r, Unsigned, "s3", "eu-north-1", now.Add(c.skew))
		if err != nil {
			t.Fatal(err)
		}
		if c.change != nil {
			c.change(r)
		}
		if err := NewKey("id", "secret").Verify(r, now); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
}
