package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestSecondRestoreOnEmptyDisksRepeatsNoRevision(t *testing.T) {
	s := startTestStore(t, 3)
	path := s.writeBackup()
	restoreAndWrite := func() (firstRevision, lastRevision int64) {
		s.killMembers(0, 1, 2)
		for member := range 3 {
			s.eraseDisk(member)
		}
		s.restoreBackup(0, path)
		s.startMembers(startWithRecovery, 0, 1, 2)
		s.requireKeysOn(0, 1, 2)
		firstRevision = s.applyOperations(clientv3.OpPut("written", ""))
		for range 50 {
			lastRevision = s.applyOperations(clientv3.OpPut("written", ""))
		}
		s.waitForCheckpoint()
		return firstRevision, lastRevision
	}
	_, lastRevision := restoreAndWrite()
	firstRevision, _ := restoreAndWrite()
	require.Greater(t, firstRevision, lastRevision)
}
