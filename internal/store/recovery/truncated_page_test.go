package recovery

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// truncateLeafPages lowers the element count of each leaf page of member that contains text, so that it ends before text.
func (s *testStore) truncateLeafPages(member int, text string) {
	const flagsOffset, countOffset, headerBytes, elementBytes, leafFlag = 8, 10, 16, 16, 2
	content, err := os.ReadFile(s.getDatabasePath(member))
	require.NoError(s.t, err)
	for page := range slices.Chunk(content, os.Getpagesize()) {
		textOffset := bytes.Index(page, []byte(text))
		if textOffset < 0 || binary.NativeEndian.Uint16(page[flagsOffset:]) != leafFlag {
			continue
		}
		for index := range binary.NativeEndian.Uint16(page[countOffset:]) {
			elementOffset := headerBytes + int(index)*elementBytes
			if keyOffset := elementOffset + int(binary.NativeEndian.Uint32(page[elementOffset+4:])); keyOffset <= textOffset {
				binary.NativeEndian.PutUint16(page[countOffset:], index)
			}
		}
	}
	require.NoError(s.t, os.WriteFile(s.getDatabasePath(member), content, fileMode))
}

func TestTruncatedPageWithHighestLogReplacesNoCopy(t *testing.T) {
	t.Parallel()
	// bbolt stores a bucket of under a quarter page inside the root page.
	for name, laterKeyCount := range map[string]int{"last page": 15, "inner page": 100} {
		t.Run(name, func(t *testing.T) {
			s := startTestStore(t, 3)
			s.writeKeys(laterKeyCount)
			s.writeUncheckedEntries()
			s.killMembers(0, 1, 2)
			s.truncateLeafPages(s.extendHighestLog(), keyPrefix+"00000005")
			s.startMembers(startWithRecovery, 0, 1, 2)
			s.requireUncheckedEntries()
		})
	}
}
