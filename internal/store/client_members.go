package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// memberSet has a client's connections. It is immutable, and a member keeps its index in all later sets.
type memberSet struct {
	clientsByIndex map[int32]*clientv3.Client
	// indexCount includes the indexes of removed members.
	indexCount int32
}

func (s *memberSet) addMember(member *clientv3.Client) {
	s.clientsByIndex[s.indexCount] = member
	s.indexCount++
}

func (c *Client) getMembers() map[int32]*clientv3.Client { return c.members.Load().clientsByIndex }

// getCurrentMember returns the member that gets the next request, and its index.
func (c *Client) getCurrentMember() (int32, *clientv3.Client) {
	for {
		index := c.currentIndex.Load()
		if member := c.getMembers()[index]; member != nil {
			return index, member
		}
		c.abandonMember(index)
	}
}

// setMembers connects to options.Addresses, which must not be empty, and closes all other connections. Calls must not overlap.
func (c *Client) setMembers(options ClientOptions) error {
	next, missing := *c.members.Load(), slices.Clone(options.Addresses)
	next.clientsByIndex = maps.Clone(next.clientsByIndex)
	var added, removed []*clientv3.Client
	for index, member := range next.clientsByIndex {
		if addressIndex := slices.Index(missing, member.Endpoints()[0]); addressIndex >= 0 {
			missing = slices.Delete(missing, addressIndex, addressIndex+1)
		} else {
			removed = append(removed, member)
			delete(next.clientsByIndex, index)
		}
	}
	for _, address := range missing {
		member, err := clientv3.New(newEtcdClientConfig(address, options))
		if err != nil {
			return errors.Join(fmt.Errorf("store client for %s: %w", address, err), closeMembers(added))
		}
		added = append(added, member)
		next.addMember(member)
	}
	c.members.Store(&next)
	return closeMembers(removed)
}
