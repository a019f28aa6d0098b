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
	// hint is for a refusal of the credentials.
	hint string
}

// settings returns what the environment says, by the names of a connection string's fields.
func settings() map[string]string {
	fields := map[string]string{}
	for field := range strings.SplitSeq(os.Getenv("AZURE_STORAGE_CONNECTION_STRING"), ";") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		fields[strings.ToLower(name)] = value
	}
	for field, variable := range map[string]string{
		"accountname": "AZURE_STORAGE_ACCOUNT", "accountkey": "AZURE_STORAGE_KEY",
		"sharedaccesssignature": "AZURE_STORAGE_SAS_TOKEN", "blobendpoint": "AZURE_STORAGE_SERVICE_ENDPOINT",
	} {
		fields[field] = cmp.Or(fields[field], os.Getenv(variable))
	}
	return fields
}

// KeyInEnvironment returns the key and the endpoint that the variables give. Either may be empty.
func KeyInEnvironment() (key rest.Key, endpoint string) {
	fields := settings()
	key = rest.Key{ID: fields["accountname"], Secret: cmp.Or(fields["sharedaccesssignature"], fields["accountkey"])}
	if fields["blobendpoint"] == "" && fields["endpointsuffix"] != "" {
		return key, key.ID + ".blob." + fields["endpointsuffix"]
	}
	return key, fields["blobendpoint"]
}

func findAccount(p rest.Place) (account, []*url.URL, error) {
	fields := settings()
	hint := "check " + credentialSources
	if p.Key != (rest.Key{}) {
		kind := "accountkey"
		if strings.Contains(p.Key.Secret, "sig=") {
			kind = "sharedaccesssignature"
		}
		fields = map[string]string{"accountname": p.Key.ID, kind: p.Key.Secret, "blobendpoint": fields["blobendpoint"]}
		hint = rest.KeyHint
	}
	a := account{name: fields["accountname"], hint: hint}
	var keyErr error
	a.key, keyErr = base64.StdEncoding.DecodeString(fields["accountkey"])
	sas, sasErr := url.ParseQuery(strings.TrimPrefix(fields["sharedaccesssignature"], "?"))
	a.sas = sas.Encode()
	endpoint := cmp.Or(p.Endpoint, fields["blobendpoint"])
	switch {
	case keyErr != nil || sasErr != nil || strings.Trim(a.name, "abcdefghijklmnopqrstuvwxyz0123456789") != "":
		return a, nil, fmt.Errorf("%w: the Azure account's name, key or token is malformed; %s", bucket.ErrDenied, hint)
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
