package main

import (
	"errors"
	"net/http"
	"net/url"
	"os"
)

// disableOwnProxy makes http.ProxyFromEnvironment return no proxy, because all of etcd's HTTP transports use it, also for
// members that are added later. That function reads the environment once, so child processes keep the operator's settings.
func disableOwnProxy() (err error) {
	// Versions of Go's proxy package differ in which spelling they prefer.
	for _, name := range []string{"NO_PROXY", "no_proxy"} {
		value, isSet := os.LookupEnv(name)
		defer func() {
			if err = errors.Join(err, os.Unsetenv(name)); isSet {
				err = errors.Join(err, os.Setenv(name, value))
			}
		}()
		err = errors.Join(err, os.Setenv(name, "*"))
	}
	_, proxyErr := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{}})
	return errors.Join(err, proxyErr)
}
