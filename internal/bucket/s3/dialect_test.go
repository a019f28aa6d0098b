package s3

import (
	"net/http"
	"net/url"
	"testing"

	"tabletrail/internal/bucket/rest"
)

func TestAmazonAddresses(t *testing.T) {
	get, list := rest.Call{Op: rest.Get, Key: "a b/c+d"}, rest.Call{Op: rest.List, Key: "a b/"}
	for _, c := range []struct {
		bucket, region, moved string
		call                  rest.Call
		want                  string
	}{
		{"survey", "eu-north-1", "", get, "https://survey.s3.eu-north-1.amazonaws.com/a%20b/c%2Bd"},
		{"survey", "eu-north-1", "", list, "https://survey.s3.eu-north-1.amazonaws.com/?list-type=2&prefix=a%20b%2F"},
		{"survey.example", "cn-north-1", "", get, "https://s3.cn-north-1.amazonaws.com.cn/survey.example/a%20b/c%2Bd"},
		{"survey", "us-east-1", "sa-east-1", get, "https://survey.s3.sa-east-1.amazonaws.com/a%20b/c%2Bd"},
		{"survey", "us-east-1", "elsewhere.example/", get, "https://survey.s3.us-east-1.amazonaws.com/a%20b/c%2Bd"},
	} {
		d := newDialect(c.bucket, settings{region: c.region, amazon: true})
		d.Refusal(c.call, rest.Answer{Status: http.StatusMovedPermanently, Header: http.Header{"X-Amz-Bucket-Region": {c.moved}}})
		req := &http.Request{URL: &url.URL{Scheme: "https"}, Header: http.Header{}}
		if d.Spell(req, c.call); req.URL.String() != c.want {
			t.Errorf("got %s, want %s", req.URL, c.want)
		}
	}
}
