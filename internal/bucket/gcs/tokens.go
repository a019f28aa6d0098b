package gcs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/jwt"

	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/rest"
)

const credentialSources = "GOOGLE_APPLICATION_CREDENTIALS, GOOGLE_OAUTH_ACCESS_TOKEN or `gcloud auth application-default login`"

// tokens keeps an access token, and gets a new one when the host refuses it.
// Going by its expiry instead would rest on this machine's clock.
type tokens struct {
	file    string
	source  func(context.Context) oauth2.TokenSource // nil if the token was given
	turn    chan struct{}                            // held while getting one
	current atomic.Pointer[string]
}

// findTokens looks where Google's tools look, but never asks a metadata server.
// It returns nil if there are no credentials and they are optional.
func findTokens(optional bool) (*tokens, error) {
	t := &tokens{turn: make(chan struct{}, 1)}
	if token := os.Getenv("GOOGLE_OAUTH_ACCESS_TOKEN"); token != "" {
		t.current.Store(&token)
		return t, nil
	}
	named := os.Getenv("GOOGLE_APPLICATION_CREDENTIALS")
	if named == "" && optional { // the user's own login is not for an emulator
		return nil, nil
	}
	t.file = cmp.Or(named, filepath.Join(gcloudFolder(), "application_default_credentials.json"))
	text, err := os.ReadFile(t.file)
	if named == "" && errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: no Google credentials; use %s", bucket.ErrDenied, credentialSources)
	} else if err != nil { // not quoted: people put the key itself in the variable
		return nil, fmt.Errorf("%w: can't read the file in GOOGLE_APPLICATION_CREDENTIALS: %w", bucket.ErrDenied, errors.Unwrap(err))
	}
	if t.source = parseKey(text); t.source == nil {
		return nil, fmt.Errorf("%w: %s is neither a service account's key nor a user's login", bucket.ErrDenied, t.file)
	}
	return t, nil
}

func gcloudFolder() string {
	home, _ := os.UserHomeDir()
	parent := filepath.Join(home, ".config")
	if runtime.GOOS == "windows" {
		parent = os.Getenv("APPDATA")
	}
	return cmp.Or(os.Getenv("CLOUDSDK_CONFIG"), filepath.Join(parent, "gcloud"))
}

func parseKey(text []byte) func(context.Context) oauth2.TokenSource {
	var key struct {
		Type         string
		Email        string `json:"client_email"`
		PrivateKey   string `json:"private_key"`
		PrivateKeyID string `json:"private_key_id"`
		ClientID     string `json:"client_id"`
		ClientSecret string `json:"client_secret"`
		RefreshToken string `json:"refresh_token"`
		TokenURI     string `json:"token_uri"`
	}
	if json.Unmarshal(text, &key) != nil {
		return nil
	}
	issuer := cmp.Or(key.TokenURI, "https://oauth2.googleapis.com/token")
	switch key.Type {
	case "service_account":
		return (&jwt.Config{Email: key.Email, PrivateKey: []byte(key.PrivateKey), PrivateKeyID: key.PrivateKeyID,
			Scopes: []string{"https://www.googleapis.com/auth/devstorage.read_write"}, TokenURL: issuer}).TokenSource
	case "authorized_user":
		login := oauth2.Config{ClientID: key.ClientID, ClientSecret: key.ClientSecret,
			Endpoint: oauth2.Endpoint{TokenURL: issuer, AuthStyle: oauth2.AuthStyleInParams}}
		return func(ctx context.Context) oauth2.TokenSource {
			return login.TokenSource(ctx, &oauth2.Token{RefreshToken: key.RefreshToken})
		}
	}
	return nil
}

func (t *tokens) get(ctx context.Context) (string, error) {
	select {
	case t.turn <- struct{}{}:
		defer func() { <-t.turn }()
	case <-ctx.Done():
		return "", rest.CredentialError(ctx, t.file, ctx.Err())
	}
	if token := t.current.Load(); token != nil {
		return *token, nil
	}
	trip := &exchange{ctx: ctx}
	token, err := t.source(context.WithValue(ctx, oauth2.HTTPClient, &http.Client{Transport: trip})).Token()
	if err != nil && trip.failure != nil {
		return "", fmt.Errorf("%w: getting a Google token: %w", bucket.ErrNotSent, trip.failure)
	} else if err != nil {
		return "", rest.CredentialError(ctx, t.file+" (is it revoked, or is this machine's clock off?)", err)
	}
	t.current.Store(&token.AccessToken)
	return token.AccessToken, nil
}

// forget drops the token, and reports whether another can be had.
func (t *tokens) forget() bool {
	if t.source != nil {
		t.current.Store(nil)
	}
	return t.source != nil
}

// An exchange carries a request for a token. Package jwt neither cancels its
// request nor says whether a failure will pass, so this does both.
type exchange struct {
	ctx     context.Context
	failure error
}

func (e *exchange) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := http.DefaultTransport.RoundTrip(req.WithContext(e.ctx))
	if e.failure = err; err == nil && (resp.StatusCode >= 500 || resp.StatusCode == http.StatusTooManyRequests) {
		e.failure = fmt.Errorf("HTTP %d", resp.StatusCode)
	}
	return resp, err
}
