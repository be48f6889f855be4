package rosterstore

import (
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// Below recordingLogPrefix, a roster has one record of confirmed notices, and one per commit with periods, in the order of those commits.
const (
	recordingLogPrefix = "n/"
	noticesSuffix      = recordingLogPrefix + "c"
	periodsPrefix      = recordingLogPrefix + "p/"
)

func (b *putBatch) addRecordingLog(prefix string, commit *roster.Commit) {
	if commit.DeletesRecordingLog {
		b.operations = append(b.operations, clientv3.OpDelete(prefix+recordingLogPrefix, clientv3.WithPrefix()))
	}
	log := &commit.RecordingLog
	if len(log.TeacherPeriods) > 0 || len(log.StudentPeriods) > 0 {
		b.addRecord(fmt.Sprintf("%s%s%016x", prefix, periodsPrefix, commit.ExpectedVersion), &clusterpb.RecordingLogRecord{
			TeacherPeriods: convertRecordedPeriods(log.TeacherPeriods), StudentPeriods: convertRecordedPeriods(log.StudentPeriods),
		})
	}
	if log.NoticeIDs != nil {
		b.addRecord(prefix+noticesSuffix, convertNotices(log.NoticeIDs))
	}
}

func convertNotices(noticeIDs map[uint32]uint64) *clusterpb.RecordingLogRecord {
	memberIndexes := map[uint64][]uint32{}
	for memberIndex, noticeID := range ordered.Entries(noticeIDs) {
		memberIndexes[noticeID] = append(memberIndexes[noticeID], memberIndex)
	}
	record := &clusterpb.RecordingLogRecord{}
	for noticeID, indexes := range ordered.Entries(memberIndexes) {
		record.Notices = append(record.Notices, &clusterpb.RecordingLogRecord_Notice{Id: noticeID, MemberIndexes: indexes})
	}
	return record
}

// decodeRecordingLogRecord adds a record below recordingLogPrefix to log.
func decodeRecordingLogRecord(log *roster.RecordingLog, value []byte) error {
	record := &clusterpb.RecordingLogRecord{}
	err := store.DecodeRecord(value, record)
	for _, period := range record.TeacherPeriods {
		log.TeacherPeriods = append(log.TeacherPeriods, restoreRecordedPeriod(period))
	}
	for _, period := range record.StudentPeriods {
		log.StudentPeriods = append(log.StudentPeriods, restoreRecordedPeriod(period))
	}
	if len(record.Notices) > 0 {
		log.NoticeIDs = map[uint32]uint64{}
	}
	for _, notice := range record.Notices {
		for _, memberIndex := range notice.MemberIndexes {
			log.NoticeIDs[memberIndex] = notice.Id
		}
	}
	return err
}
