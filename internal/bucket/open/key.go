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

// FromEnvironment returns the key and the endpoint that the environment's variables give for a remote's URL. Either may be
// empty. A login of the vendor's tools is no key, since it can't be handed to another person.
func FromEnvironment(url string) (key Key, endpoint string, err error) {
	if IsFolder(url) {
		return key, "", nil
	}
	p, err := parse(url)
	if err != nil {
		return key, "", err
	}
	switch p.Scheme {
	case "gs":
		key, err = gcs.KeyInEnvironment()
		return key, os.Getenv("STORAGE_EMULATOR_HOST"), err
	case "az":
		key, endpoint = azure.KeyInEnvironment()
		return key, endpoint, nil
	}
	key = Key{ID: os.Getenv("AWS_ACCESS_KEY_ID"), Secret: os.Getenv("AWS_SECRET_ACCESS_KEY"), Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))}
	if os.Getenv("AWS_SESSION_TOKEN") != "" {
		key = Key{Region: key.Region}
		err = errors.New("the key in the environment has a session token, so it will soon expire")
	}
	return key, cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")), err
}

// WouldShowToken returns the variable that names a URL's endpoint, if that is unset while the environment has credentials
// which a host could use for itself. It is otherwise empty. A signature for S3 is good only at the host that it was made for.
func WouldShowToken(ctx context.Context, url string) (variable string) {
	key, endpoint, _ := FromEnvironment(url) // what can't be read is not sent
	p, _ := parse(url)
	switch {
	case p.Scheme == "gs" && endpoint == "" && key.Secret+os.Getenv("GOOGLE_OAUTH_ACCESS_TOKEN") != "":
		return "STORAGE_EMULATOR_HOST"
	case p.Scheme == "az" && !azure.HasOwnEndpoint() && key.Secret != "":
		return "AZURE_STORAGE_SERVICE_ENDPOINT"
	case p.Scheme == "s3" && endpoint == "" && s3.MaySendToken(ctx):
		return "AWS_ENDPOINT_URL"
	}
	return ""
}
