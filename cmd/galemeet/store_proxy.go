package main

import (
	"cmp"
	"errors"
	"os"
	"strings"

	"github.com/galewood-learning/galemeet/internal/config"
)

// exemptStorePeersFromProxy adds the store's Raft addresses to NO_PROXY, because all of etcd's HTTP transports use
// http.ProxyFromEnvironment. That reads the variable once, so the process must not have sent a request yet.
func exemptStorePeersFromProxy(cluster *config.Cluster) error {
	exemptions := cmp.Or(os.Getenv("NO_PROXY"), os.Getenv("no_proxy"))
	for _, controller := range cluster.ListStoreMembers() {
		exemptions += "," + controller.StorePeerAddress
	}
	exemptions = strings.TrimPrefix(exemptions, ",")
	// Versions of Go's proxy package differ in which spelling they prefer.
	return errors.Join(os.Setenv("NO_PROXY", exemptions), os.Setenv("no_proxy", exemptions))
}
