//go:build unix

package open_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/buckettest"
	"tabletrail/internal/bucket/open"
)

type counted struct {
	net.Conn
	up *atomic.Int64
}

func (c counted) Write(p []byte) (int, error) { c.up.Add(int64(len(p))); return c.Conn.Write(p) }

func cpu() float64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e3
}

func strip(s *middleware.Stack) error {
	return s.Finalize.Insert(middleware.FinalizeMiddlewareFunc("strip", func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
		r := in.Request.(*smithyhttp.Request)
		r.Header, r.URL.RawQuery = http.Header{"User-Agent": nil, "X-Amz-Content-Sha256": r.Header["X-Amz-Content-Sha256"]}, ""
		return next.HandleFinalize(ctx, in)
	}), "Signing", middleware.Before)
}

// BenchmarkClients compares our client with the SDK's, on the host in another process at BENCH_HOST.
func BenchmarkClients(b *testing.B) {
	awsEnv(b)
	host, stats, ctx := os.Getenv("BENCH_HOST"), new(bucket.Stats), b.Context()
	if host == "" {
		b.Skip()
	}
	ours := must(open.Open(ctx, "s3://survey/p", open.Options{Endpoint: host, Stats: stats}))
	_ = ours.Put(ctx, "inbox/3-0123456789abcdef", buckettest.Noise(10_000))
	sdk := func(options ...func(*middleware.Stack) error) func() {
		c := s3.New(s3.Options{Region: "us-east-1", BaseEndpoint: &host, UsePathStyle: true, Retryer: aws.NopRetryer{}, APIOptions: options,
			Credentials:                credentials.NewStaticCredentialsProvider(keyID, secret, ""),
			RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
			HTTPClient: &http.Client{Transport: &http.Transport{DisableCompression: true, Dial: func(network, addr string) (net.Conn, error) {
				return counted{must(net.Dial(network, addr)), &stats.BytesUp}, nil
			}}}})
		return func() {
			out := must(c.GetObject(ctx, &s3.GetObjectInput{Bucket: aws.String("survey"), Key: aws.String("p/inbox/3-0123456789abcdef")}))
			must(io.ReadFull(out.Body, make([]byte, *out.ContentLength)))
			_ = out.Body.Close()
		}
	}
	for name, get := range map[string]func(){
		"ours": func() { must(ours.Get(ctx, "inbox/3-0123456789abcdef", bucket.GetOptions{})) }, "sdk": sdk(), "sdk-stripped": sdk(strip),
	} {
		b.Run(name, func(b *testing.B) {
			up, used := stats.BytesUp.Load(), cpu()
			for b.Loop() {
				get()
			}
			b.ReportMetric(float64(stats.BytesUp.Load()-up)/float64(b.N), "B-up/op")
			b.ReportMetric((cpu()-used)/float64(b.N), "cpu-µs/op")
		})
	}
}
