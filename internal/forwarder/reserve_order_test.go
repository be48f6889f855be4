package forwarder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestOutdatedReserveDoesNotReplaceNewerOne(t *testing.T) {
	countAdmissions := func(reserves ...*clusterpb.Reserve) (admittedCount uint32) {
		f := startTestForwarder(t, 1, 1, 20_000)
		for _, reserve := range reserves {
			assignment := &clusterpb.Assignment{Forwarders: []*clusterpb.AssignedForwarder{{Node: f.node}}, Reserve: reserve}
			require.Nil(t, f.executeSync(&clusterpb.SyncMeeting{Assignment: assignment}).GetRefusal())
		}
		for f.reserve(admittedCount+1, clusterpb.AdmissionClass_ADMISSION_CLASS_RUNNING_MEETING).GetAdmitted() != nil {
			admittedCount++
		}
		return admittedCount
	}
	newest := &clusterpb.Reserve{LeaderEpoch: 7, SequenceNumber: 2, ExtraShare: 0.25}
	for _, outdated := range []*clusterpb.Reserve{{LeaderEpoch: 7, SequenceNumber: 1}, {LeaderEpoch: 6, SequenceNumber: 9}} {
		require.Greater(t, countAdmissions(outdated, newest), countAdmissions(outdated))
		require.Equal(t, countAdmissions(newest), countAdmissions(newest, outdated))
	}
}
