// Package gcs is the back end for Google Cloud Storage, through its JSON API.
// A version is an object's generation, since only that can condition a write.
package gcs

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/rest"
)

// configuredEndpoint returns the endpoint that the environment gives, if any.
func configuredEndpoint() string {
	emulator := os.Getenv("STORAGE_EMULATOR_HOST")
	if emulator != "" && !strings.Contains(emulator, "://") {
		return "http://" + emulator
	}
	return emulator
}

// Open reads the credentials that Google's tools use, and sends no request.
// The place's endpoint wins over one in the environment.
func Open(p rest.Place) (*rest.Client, error) {
	endpoint := cmp.Or(p.Endpoint, configuredEndpoint())
	addresses, err := rest.ParseEndpoints(cmp.Or(endpoint, "storage.googleapis.com"))
	if err != nil {
		return nil, err
	}
	tokens, err := findTokens(p.Key, endpoint != "")
	if err != nil {
		return nil, err
	}
	return rest.New(&dialect{p.Bucket, tokens}, p, addresses), nil
}

type dialect struct {
	bucket string
	tokens *tokens // nil: send no credentials
}

func (d *dialect) Spell(req *http.Request, c rest.Call) {
	req.Method = c.Op.Method()
	objects, query := "/storage/v1/b/"+d.bucket+"/o", url.Values{}
	switch c.Op {
	case rest.List:
		query.Set("prefix", c.Key)
		query.Set("fields", "kind,nextPageToken,items(name,size,updated)")
		query.Set("prettyPrint", "false")
		if c.Token != "" {
			query.Set("pageToken", c.Token)
		}
	case rest.Put, rest.Swap:
		req.Method = http.MethodPost
		objects = "/upload" + objects
		query.Set("uploadType", "media")
		query.Set("name", c.Key)
		query.Set("fields", "generation")
		if c.Op == rest.Swap || c.Once {
			query.Set("ifGenerationMatch", cmp.Or(string(c.Version), "0"))
		}
		req.Header.Set("Content-Type", "application/octet-stream")
		req.Header.Set("X-Goog-Hash", "md5="+c.MD5())
	case rest.Get:
		query.Set("alt", "media")
		if c.Version != "" {
			query.Set("ifGenerationNotMatch", string(c.Version))
		}
	}
	rest.AddPath(req.URL, objects)
	if c.Op == rest.Get || c.Op == rest.Delete { // the key is one segment, so its slashes are escaped
		req.URL.Path += "/" + c.Key
		req.URL.RawPath += "/" + strings.ReplaceAll(url.QueryEscape(c.Key), "+", "%20")
	}
	rest.SetQuery(req.URL, query)
}

func (d *dialect) Sign(ctx context.Context, req *http.Request, _ rest.Call, _ time.Time) error {
	if d.tokens == nil {
		return nil
	}
	token, err := d.tokens.get(ctx)
	if err == nil {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	return err
}

func (d *dialect) Version(c rest.Call, a rest.Answer) bucket.Version {
	if c.Op == rest.Get {
		return bucket.Version(a.Header.Get("X-Goog-Generation"))
	}
	var object struct{ Generation json.Number }
	_ = json.Unmarshal(a.Body, &object) // no version is the error
	return bucket.Version(object.Generation)
}

func (d *dialect) Page(body []byte) (page bucket.Page, err error) {
	var result struct {
		Kind, NextPageToken string
		Items               []struct {
			Name    string
			Size    int64 `json:",string"`
			Updated time.Time
		}
	}
	if err := json.Unmarshal(body, &result); err != nil {
		return page, err
	}
	if result.Kind != "storage#objects" {
		return page, errors.New("it is no list of objects")
	}
	for _, f := range result.Items {
		page.Files = append(page.Files, bucket.File{Name: f.Name, Size: f.Size, Modified: f.Updated})
	}
	page.Next = result.NextPageToken
	return page, nil
}

var permissions = [...]string{
	rest.Get:    "storage.objects.get",
	rest.List:   "storage.objects.list",
	rest.Put:    "storage.objects.create and storage.objects.delete",
	rest.Swap:   "storage.objects.create and storage.objects.delete",
	rest.Delete: "storage.objects.delete",
}

// missingText is how Google and its emulator say that a download is not there. Any other 404 is a proxy's.
var missingText = regexp.MustCompile(`^(No such object|The specified bucket does not exist|Not Found\s*$)`)

// whatIsMissing reads a 404, whose body had this code if it was Google's JSON. A download's is plain text.
func whatIsMissing(c rest.Call, a rest.Answer, code int) (kind rest.Kind) {
	switch {
	case (c.Op == rest.Get || c.Op == rest.Delete) && (code == http.StatusNotFound || missingText.Match(a.Body)):
		kind = rest.NoFile
	case code == http.StatusNotFound:
		kind = rest.NoBucket
	}
	return kind
}

func (d *dialect) Refusal(c rest.Call, a rest.Answer) (r rest.Refusal) {
	var body struct {
		Error struct {
			Code   int
			Errors []struct{ Reason string }
		}
	}
	if json.Unmarshal(a.Body, &body) == nil && len(body.Error.Errors) > 0 {
		r.Code = body.Error.Errors[0].Reason
	}
	switch a.Status {
	case http.StatusNotFound:
		r.Kind = whatIsMissing(c, a, body.Error.Code)
	case http.StatusPreconditionFailed:
		if r.Code != "orgPolicyConstraintFailed" {
			r.Kind = rest.Conflict
		}
	case http.StatusConflict:
		r.Kind = rest.Conflict
	case http.StatusBadRequest:
		if bytes.Contains(a.Body, []byte("MD5")) { // damaged on the way
			r.Kind = rest.Transient
		}
	case http.StatusUnauthorized:
		if d.tokens != nil && d.tokens.forget() {
			r.Kind = rest.Corrected
		} else {
			r.Hint = "check " + credentialSources
		}
	case http.StatusForbidden:
		r.Hint = "this needs " + permissions[c.Op]
	}
	return r
}
