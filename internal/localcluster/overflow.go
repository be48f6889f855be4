package localcluster

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/config"
)

// ProvisionCommandName is the hidden subcommand that calls RequestProvisioning.
const ProvisionCommandName = "provision-local-zone"

// overflowSupervisor starts and stops the processes of overflow zones. The global leader
// calls it through a command, so that a zone outlives the leader, as real machines do.
type overflowSupervisor struct {
	server *http.Server
	// baseURL contains a random path, so that other users of the machine cannot call it.
	baseURL string

	mutex sync.Mutex
	// bootTimers has an entry for each zone that is booting or running.
	bootTimers map[string]*time.Timer
}

func (c *Cluster) serveOverflowRequests() {
	basePath := "/" + rand.Text()
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+basePath+"/{zone}/start", func(_ http.ResponseWriter, request *http.Request) {
		c.startOverflowZone(request.PathValue("zone"))
	})
	mux.HandleFunc("POST "+basePath+"/{zone}/stop", func(_ http.ResponseWriter, request *http.Request) {
		c.stopOverflowZone(request.PathValue("zone"))
	})
	c.overflow.baseURL = "http://" + c.addresses.listener.Addr().String() + basePath
	c.overflow.bootTimers = map[string]*time.Timer{}
	c.overflow.server = &http.Server{Handler: mux, ReadHeaderTimeout: time.Second}
	go func() { _ = c.overflow.server.Serve(c.addresses.listener) }()
}

func (c *Cluster) getProvisioner(zone string) config.Provisioner {
	getCommand := func(action string) []string {
		return []string{c.options.Binary, ProvisionCommandName, c.overflow.baseURL + "/" + zone + "/" + action}
	}
	return config.Provisioner{StartCommand: getCommand("start"), StopCommand: getCommand("stop"), BootTime: c.options.OverflowStartupDelay}
}

func (c *Cluster) startOverflowZone(zone string) {
	c.overflow.mutex.Lock()
	defer c.overflow.mutex.Unlock()
	if c.overflow.bootTimers[zone] != nil {
		return
	}
	if c.options.OnOverflowRequest != nil {
		c.options.OnOverflowRequest(zone)
	}
	c.overflow.bootTimers[zone] = time.AfterFunc(c.options.OverflowStartupDelay, func() {
		c.overflow.mutex.Lock()
		defer c.overflow.mutex.Unlock()
		if c.overflow.bootTimers[zone] != nil {
			// The global controller treats a zone that does not register as a failed start.
			_ = startProcesses(c.SelectZone(zone))
		}
	})
}

func (c *Cluster) stopOverflowZone(zone string) {
	c.overflow.mutex.Lock()
	defer c.overflow.mutex.Unlock()
	if timer := c.overflow.bootTimers[zone]; timer != nil {
		timer.Stop()
		delete(c.overflow.bootTimers, zone)
		KillAll(c.SelectZone(zone))
	}
}

func (s *overflowSupervisor) stop() {
	_ = s.server.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, timer := range s.bootTimers {
		timer.Stop()
	}
	clear(s.bootTimers)
}

// RequestProvisioning calls a local cluster's supervisor at url, which comes from its cluster file.
func RequestProvisioning(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, http.NoBody)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body)
		return fmt.Errorf("the local cluster's supervisor answered %s: %s", response.Status, body)
	}
	return nil
}
