package azure

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/rest"
)

const credentialSources = "AZURE_STORAGE_CONNECTION_STRING, or AZURE_STORAGE_ACCOUNT with AZURE_STORAGE_KEY or AZURE_STORAGE_SAS_TOKEN"

// An account has a key, a shared access signature, or neither.
type account struct {
	name string
	key  []byte
	sas  string
}

func findAccount(given string) (account, []*url.URL, error) {
	fields := map[string]string{}
	for field := range strings.SplitSeq(os.Getenv("AZURE_STORAGE_CONNECTION_STRING"), ";") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		fields[strings.ToLower(name)] = value
	}
	setting := func(field, variable string) string { return cmp.Or(fields[field], os.Getenv(variable)) }
	a := account{name: setting("accountname", "AZURE_STORAGE_ACCOUNT")}
	var keyErr error
	a.key, keyErr = base64.StdEncoding.DecodeString(setting("accountkey", "AZURE_STORAGE_KEY"))
	sas, sasErr := url.ParseQuery(strings.TrimPrefix(setting("sharedaccesssignature", "AZURE_STORAGE_SAS_TOKEN"), "?"))
	a.sas = sas.Encode()
	endpoint := cmp.Or(setting("blobendpoint", "AZURE_STORAGE_SERVICE_ENDPOINT"), given)
	switch {
	case keyErr != nil || sasErr != nil || strings.Trim(a.name, "abcdefghijklmnopqrstuvwxyz0123456789") != "":
		return a, nil, fmt.Errorf("%w: the Azure account's name, key or token is malformed; check %s", bucket.ErrDenied, credentialSources)
	case a.name == "" && (endpoint == "" || len(a.key) > 0), endpoint == "" && len(a.key) == 0 && a.sas == "":
		return a, nil, fmt.Errorf("%w: no Azure credentials; set %s", bucket.ErrDenied, credentialSources)
	}
	addresses, err := rest.ParseEndpoints(cmp.Or(endpoint, a.name+".blob."+cmp.Or(fields["endpointsuffix"], "core.windows.net")))
	return a, addresses, err
}

// Sign implements rest.Dialect, by Azure's Shared Key scheme if there is a key.
func (a account) Sign(_ context.Context, req *http.Request, _ rest.Call, now time.Time) error {
	if len(a.key) == 0 {
		req.URL.RawQuery = strings.Trim(req.URL.RawQuery+"&"+a.sas, "&")
		return nil
	}
	h := req.Header
	h.Set("X-Ms-Date", now.UTC().Format(http.TimeFormat))
	length := ""
	if req.ContentLength > 0 {
		length = strconv.FormatInt(req.ContentLength, 10)
	}
	// The empty lines stand for standard headers that are never sent.
	lines := []string{req.Method, "", "", length, h.Get("Content-Md5"), "", "", "", h.Get("If-Match"), h.Get("If-None-Match"), "", h.Get("Range")}
	for _, name := range []string{"x-ms-blob-type", "x-ms-date", "x-ms-version"} {
		if value := h.Get(name); value != "" {
			lines = append(lines, name+":"+value)
		}
	}
	lines = append(lines, "/"+a.name+req.URL.EscapedPath())
	query := req.URL.Query()
	for _, name := range slices.Sorted(maps.Keys(query)) {
		lines = append(lines, name+":"+query.Get(name))
	}
	mac := hmac.New(sha256.New, a.key)
	mac.Write([]byte(strings.Join(lines, "\n")))
	h.Set("Authorization", "SharedKey "+a.name+":"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	return nil
}
