package open

import (
	"cmp"
	"context"
	"errors"
	"os"

	"tabletrail/internal/bucket/azure"
	"tabletrail/internal/bucket/gcs"
	"tabletrail/internal/bucket/rest"
	"tabletrail/internal/bucket/s3"
)

// A Key is used in place of any credentials in the environment. The zero value is none.
type Key = rest.Key

// KeyInEnvironment returns the key that the environment's variables give for a remote's URL, which may be zero.
// A login of the vendor's tools is no key, since it can't be handed to another person.
func KeyInEnvironment(url string) (Key, error) {
	if IsFolder(url) {
		return Key{}, nil
	}
	p, err := parse(url)
	if err != nil {
		return Key{}, err
	}
	switch p.Scheme {
	case "gs":
		return gcs.KeyInEnvironment()
	case "az":
		key, _ := azure.KeyInEnvironment()
		return key, nil
	}
	region := cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	if os.Getenv("AWS_SESSION_TOKEN") != "" {
		return Key{Region: region}, errors.New("the key in the environment has a session token, so it will soon expire")
	}
	return Key{ID: os.Getenv("AWS_ACCESS_KEY_ID"), Secret: os.Getenv("AWS_SECRET_ACCESS_KEY"), Region: region}, nil
}

// ConfiguredEndpoint returns the endpoint that the user's variables or files put in the place of the vendor's. It is
// empty if they give none, or if the remote has its own.
func ConfiguredEndpoint(ctx context.Context, url string, o Options) string {
	if o.Endpoint != "" {
		return ""
	}
	p, _ := parse(url)
	switch p.Scheme {
	case "gs":
		return os.Getenv("STORAGE_EMULATOR_HOST")
	case "az":
		_, endpoint := azure.KeyInEnvironment()
		return endpoint
	case "s3":
		return s3.ConfiguredEndpoint(ctx, o.Key)
	}
	return ""
}

// WouldShowToken returns the variable in which a user can vouch for a remote's own endpoint, if that lacks it while the environment has
// credentials which a host could use for itself. It is otherwise empty. A signature for S3 is good only at the host that it was made for.
func WouldShowToken(ctx context.Context, url, own string) (variable string) {
	if IsAmong(own, ConfiguredEndpoint(ctx, url, Options{})) {
		return ""
	}
	key, _ := KeyInEnvironment(url) // what can't be read is not sent
	p, _ := parse(url)
	switch {
	case p.Scheme == "gs" && key.Secret+os.Getenv("GOOGLE_OAUTH_ACCESS_TOKEN") != "":
		return "STORAGE_EMULATOR_HOST"
	case p.Scheme == "az" && key.Secret != "":
		return "AZURE_STORAGE_SERVICE_ENDPOINT"
	case p.Scheme == "s3" && s3.MaySendToken(ctx):
		return "AWS_ENDPOINT_URL"
	}
	return ""
}
