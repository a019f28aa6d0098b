package ui

import (
	"crypto/subtle"
	"embed"
	"net"
	"net/http"
	"path"
	"strings"
)

// policy lets the page load only its own files. Trusted Types without a policy make the browser refuse to turn any
// string into markup or script, whatever the page's code does.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; " +
	"form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// guard passes on only the requests of the page itself, without the token that starts their path.
//
// The token is no cookie, because a browser sends cookies to every port of a host.
func (s *Server) guard(next http.Handler) http.Handler {
	_, port, _ := net.SplitHostPort(s.listener.Addr().String())
	inner := http.StripPrefix("/"+s.token, next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "same-origin")
		h.Set("Cross-Origin-Opener-Policy", "same-origin")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("Cache-Control", "no-store")
		token, _, slash := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		switch origin := r.Header.Get("Origin"); {
		case r.Host != "127.0.0.1:"+port && r.Host != "localhost:"+port:
			http.Error(w, "This page answers only to 127.0.0.1 and localhost.", http.StatusForbidden)
		case origin != "" && origin != "http://"+r.Host:
			http.Error(w, "This page takes no requests from other pages.", http.StatusForbidden)
		case s.spendLaunchToken(token):
			http.Redirect(w, r, "/"+s.token+"/", http.StatusFound)
		case !sameToken(token, s.token):
			http.Error(w, "Open the whole address that 'tabletrail ui' printed. It is new each time, and the one that starts a browser works only once.", http.StatusForbidden)
		case !slash:
			http.Redirect(w, r, r.URL.Path+"/", http.StatusFound)
		default:
			inner.ServeHTTP(w, r)
		}
	})
}

func sameToken(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }

// spendLaunchToken reports whether a token is that of LaunchURL, and hasn't been used before.
func (s *Server) spendLaunchToken(token string) bool {
	valid := s.launchToken.Load()
	return valid != nil && sameToken(token, *valid) && s.launchToken.CompareAndSwap(valid, nil)
}

//go:embed static
var static embed.FS

// serveFile sends one of the page's files. It names the types itself, since Windows may have .js down as plain text.
func serveFile(w http.ResponseWriter, r *http.Request) {
	name := r.URL.Path
	if name == "/" {
		name = "/index.html"
	}
	content, err := static.ReadFile("static" + name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	types := map[string]string{".html": "text/html", ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml"}
	w.Header().Set("Content-Type", types[path.Ext(name)]+"; charset=utf-8")
	_, _ = w.Write(content) // the browser has left
}
