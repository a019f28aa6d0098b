// Package azure is the back end for Azure Blob Storage, through its REST API.
// A file is a block blob, and a version is its ETag.
package azure

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"net/url"
	"strings"

	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/rest"
)

const apiVersion = "2021-12-02"

// Open reads the variables that Azure's tools use, and sends no request. The
// place's bucket is the container. Its endpoint wins over one in the environment.
func Open(p rest.Place) (*rest.Client, error) {
	a, addresses, err := findAccount(p)
	if err != nil {
		return nil, err
	}
	return rest.New(&dialect{a, p.Bucket}, p, addresses), nil
}

type dialect struct {
	account
	container string
}

func (d *dialect) Spell(req *http.Request, c rest.Call) {
	req.Method = c.Op.Method()
	req.Header.Set("X-Ms-Version", apiVersion)
	if c.Op == rest.List {
		query := url.Values{"restype": {"container"}, "comp": {"list"}}
		for name, value := range map[string]string{"prefix": c.Key, "marker": c.Token} {
			if value != "" {
				query.Set(name, value)
			}
		}
		rest.AddPath(req.URL, "/"+d.container)
		rest.SetQuery(req.URL, query)
		return
	}
	rest.AddPath(req.URL, "/"+d.container+"/"+c.Key)
	rest.SetConditions(req.Header, c)
	if req.Method == http.MethodPut {
		req.Header.Set("X-Ms-Blob-Type", "BlockBlob")
		req.Header.Set("Content-Md5", c.MD5())
	}
}

func (d *dialect) Version(_ rest.Call, a rest.Answer) bucket.Version {
	return bucket.Version(a.Header.Get("Etag"))
}

func (d *dialect) Page(body []byte) (page bucket.Page, err error) {
	var result struct {
		XMLName    xml.Name `xml:"EnumerationResults"`
		NextMarker string
		Blobs      []struct {
			Name     string
			Size     int64  `xml:"Properties>Content-Length"`
			Modified string `xml:"Properties>Last-Modified"`
			Type     string `xml:"Properties>ResourceType"`
		} `xml:"Blobs>Blob"`
	}
	if err := xml.Unmarshal(body, &result); err != nil {
		return page, err
	}
	for _, f := range result.Blobs {
		modified, err := http.ParseTime(f.Modified)
		if err != nil {
			return page, err
		}
		if f.Type != "directory" { // accounts with a hierarchical namespace list those too
			page.Files = append(page.Files, bucket.File{Name: f.Name, Size: f.Size, Modified: modified})
		}
	}
	page.Next = result.NextMarker
	return page, nil
}

// Refusal leaves 503 ServerBusy in doubt, since Azure doesn't promise that such
// a write was not applied.
func (d *dialect) Refusal(c rest.Call, a rest.Answer) rest.Refusal {
	var body struct{ Code string }
	_ = xml.Unmarshal(a.Body, &body) // without a code, the status decides
	r := rest.Refusal{Code: cmp.Or(a.Header.Get("X-Ms-Error-Code"), body.Code)}
	switch {
	case r.Code == "BlobNotFound":
		r.Kind = rest.NoFile
	case r.Code == "ContainerNotFound":
		r.Kind = rest.NoBucket
	case r.Code == "BlobAlreadyExists", a.Status == http.StatusPreconditionFailed && !strings.HasPrefix(r.Code, "Lease"):
		r.Kind = rest.Conflict
	case r.Code == "Md5Mismatch":
		r.Kind = rest.Transient
	case r.Code == "AuthorizationPermissionMismatch":
		r.Hint = "the SAS token needs the permission " + [...]string{
			rest.Get: "read", rest.List: "list", rest.Put: "write", rest.Swap: "write", rest.Delete: "delete",
		}[c.Op]
	case a.Status == http.StatusUnauthorized, a.Status == http.StatusForbidden, r.Code == "ResourceNotFound":
		r.Hint = d.hint
	}
	return r
}
