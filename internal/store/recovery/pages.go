package recovery

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"io"
	"math"

	"go.etcd.io/bbolt"
)

// The file format of bbolt, from its package internal/common. Integers have the host's byte order.
const (
	// A page header is the ID (8 bytes), type (2), element count (2) and overflow page count (4).
	pageHeaderBytes = 16
	// A branch element is the key's offset (4 bytes) and size (4), and the child's page ID (8).
	// A leaf element is the flags (4), the key's offset (4) and size (4), and the value's size (4).
	elementBytes = 16
	// A bucket header is the root's page ID (8 bytes), which is 0 if the root follows inline, and a sequence (8).
	bucketHeaderBytes = 16
	pageIDBytes       = 8

	branchPageType, leafPageType, freeListPageType = 0x01, 0x02, 0x10
	bucketElementFlag                              = 0x01

	metaPageCount = 2
	// These offsets follow the header of a meta page.
	freeListOffset, transactionIDOffset, metaChecksumOffset = 32, 48, 56
)

// pageVerifier checks that pages are exactly as bbolt writes them: only its meta pages have a checksum.
// bbolt's Tx.Check checks less, and on a corrupt file it can panic in a goroutine of its own or never return.
// An offset beyond a page panics, so the caller needs recoverDamage.
type pageVerifier struct {
	file      io.ReaderAt
	pageBytes uint64
	// isReferenced is indexed by page ID.
	isReferenced []bool
}

// bucketTraversal is the state of an in-order traversal of one bucket.
type bucketTraversal struct {
	// elementFlags is bucketElementFlag for the root bucket, and otherwise 0: etcd nests no buckets.
	elementFlags uint32
	previousKey  []byte
}

// verifyPages checks the pages of file that transaction can reach.
func verifyPages(file io.ReaderAt, transaction *bbolt.Tx) error {
	pageBytes := uint64(transaction.DB().Info().PageSize)
	verifier := pageVerifier{file: file, pageBytes: pageBytes, isReferenced: make([]bool, uint64(transaction.Size())/pageBytes)}
	if _, err := verifier.verifySubtree(uint64(transaction.Cursor().Bucket().Root()), &bucketTraversal{elementFlags: bucketElementFlag}); err != nil {
		return err
	}
	for id := range uint64(metaPageCount) {
		meta, digest := make([]byte, metaChecksumOffset+8), fnv.New64a()
		if _, err := file.ReadAt(meta, int64(id*pageBytes+pageHeaderBytes)); err != nil {
			return err
		}
		_, _ = digest.Write(meta[:metaChecksumOffset]) // A hash returns no error.
		// The other meta page may be torn by a crash.
		if binary.NativeEndian.Uint64(meta[metaChecksumOffset:]) == digest.Sum64() && binary.NativeEndian.Uint64(meta[transactionIDOffset:]) == uint64(transaction.ID()) {
			return verifier.verifyFreeList(binary.NativeEndian.Uint64(meta[freeListOffset:]))
		}
	}
	return fmt.Errorf("no meta page has transaction ID %d", transaction.ID())
}

func (v *pageVerifier) addReference(id uint64) error {
	if id < metaPageCount || id >= uint64(len(v.isReferenced)) || v.isReferenced[id] {
		return fmt.Errorf("page %d of %d is out of range or referenced twice", id, len(v.isReferenced))
	}
	v.isReferenced[id] = true
	return nil
}

// readPage returns page id with its overflow pages, and adds a reference to each.
func (v *pageVerifier) readPage(id uint64) ([]byte, error) {
	if err := v.addReference(id); err != nil {
		return nil, err
	}
	page := make([]byte, v.pageBytes)
	if _, err := v.file.ReadAt(page, int64(id*v.pageBytes)); err != nil {
		return nil, err
	}
	if storedID := binary.NativeEndian.Uint64(page); storedID != id {
		return nil, fmt.Errorf("page %d has ID %d", id, storedID)
	}
	overflowCount := uint64(binary.NativeEndian.Uint32(page[12:]))
	for index := range overflowCount {
		if err := v.addReference(id + 1 + index); err != nil {
			return nil, fmt.Errorf("page %d has %d overflow pages: %w", id, overflowCount, err)
		}
	}
	page = append(page, make([]byte, overflowCount*v.pageBytes)...)
	_, err := v.file.ReadAt(page[v.pageBytes:], int64((id+1)*v.pageBytes))
	return page, err
}

func (v *pageVerifier) verifySubtree(id uint64, traversal *bucketTraversal) (firstKey []byte, err error) {
	page, err := v.readPage(id)
	if err != nil {
		return nil, err
	}
	firstKey, unusedBytes, err := v.verifyElements(page, traversal)
	if err != nil {
		return nil, fmt.Errorf("page %d: %w", id, err)
	}
	// An empty bucket is inline.
	if firstKey == nil || unusedBytes >= v.pageBytes {
		return nil, fmt.Errorf("page %d has %d unused bytes of %d", id, unusedBytes, len(page))
	}
	return firstKey, nil
}

// verifyElements checks a branch or leaf page, in which the keys and values follow the elements without gaps.
func (v *pageVerifier) verifyElements(page []byte, traversal *bucketTraversal) (firstKey []byte, unusedBytes uint64, err error) {
	pageType, elementCount := binary.NativeEndian.Uint16(page[8:]), int(binary.NativeEndian.Uint16(page[10:]))
	if pageType != branchPageType && pageType != leafPageType {
		return nil, 0, fmt.Errorf("page type is %#x", pageType)
	}
	remaining := page[pageHeaderBytes+elementCount*elementBytes : len(page) : len(page)]
	for index := range elementCount {
		element := page[pageHeaderBytes+index*elementBytes:]
		keyFields, valueBytes := element, uint64(0)
		if pageType == leafPageType {
			keyFields, valueBytes = element[4:], uint64(binary.NativeEndian.Uint32(element[12:]))
		}
		offset, keyBytes := int(binary.NativeEndian.Uint32(keyFields)), uint64(binary.NativeEndian.Uint32(keyFields[4:]))
		if offset != len(element)-len(remaining) || keyBytes == 0 || keyBytes+valueBytes > uint64(len(remaining)) {
			return nil, 0, fmt.Errorf("element %d has offset %d, key size %d and value size %d", index, offset, keyBytes, valueBytes)
		}
		key, value := remaining[:keyBytes], remaining[keyBytes:keyBytes+valueBytes]
		if remaining = remaining[keyBytes+valueBytes:]; index == 0 {
			firstKey = key
		}
		if pageType == leafPageType {
			err = v.verifyLeafElement(binary.NativeEndian.Uint32(element), key, value, traversal)
		} else {
			err = v.verifyBranchElement(key, binary.NativeEndian.Uint64(element[8:]), traversal)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	return firstKey, uint64(len(remaining)), nil
}

func (v *pageVerifier) verifyBranchElement(key []byte, childID uint64, traversal *bucketTraversal) error {
	childKey, err := v.verifySubtree(childID, traversal)
	// A search tolerates a lower key, but a write finds the element by the child's first key.
	if err == nil && !bytes.Equal(key, childKey) {
		return fmt.Errorf("branch key %.32x differs from the first key %.32x of page %d", key, childKey, childID)
	}
	return err
}

func (v *pageVerifier) verifyLeafElement(flags uint32, key, value []byte, traversal *bucketTraversal) error {
	if flags != traversal.elementFlags || bytes.Compare(traversal.previousKey, key) >= 0 {
		return fmt.Errorf("key %.32x is out of order, or its flags %#x are invalid", key, flags)
	}
	if traversal.previousKey = key; flags != bucketElementFlag {
		return nil
	}
	rootID, inlinePage := binary.NativeEndian.Uint64(value), value[bucketHeaderBytes:]
	if len(inlinePage) == 0 {
		_, err := v.verifySubtree(rootID, &bucketTraversal{})
		return err
	}
	_, unusedBytes, err := v.verifyElements(inlinePage, &bucketTraversal{})
	if pageType := binary.NativeEndian.Uint16(inlinePage[8:]); err == nil && (rootID != 0 || unusedBytes != 0 || pageType != leafPageType) {
		return fmt.Errorf("inline bucket %.32q has root page %d, page type %#x and %d unused bytes", key, rootID, pageType, unusedBytes)
	}
	// bbolt frees the page with this ID when the bucket changes.
	if id := binary.NativeEndian.Uint64(inlinePage); id != 0 {
		return fmt.Errorf("inline bucket %.32q has page ID %d", key, id)
	}
	return err
}

// verifyFreeList checks that the free list at page id names no page in use. On Linux, etcd stores none.
func (v *pageVerifier) verifyFreeList(id uint64) error {
	if id == math.MaxUint64 {
		return nil
	}
	page, err := v.readPage(id)
	if err != nil {
		return err
	}
	if pageType := binary.NativeEndian.Uint16(page[8:]); pageType != freeListPageType {
		return fmt.Errorf("free list page %d has type %#x", id, pageType)
	}
	idCount, ids := uint64(binary.NativeEndian.Uint16(page[10:])), page[pageHeaderBytes:]
	if idCount == math.MaxUint16 {
		idCount, ids = binary.NativeEndian.Uint64(ids), ids[pageIDBytes:]
	}
	for index := range idCount {
		if err := v.addReference(binary.NativeEndian.Uint64(ids[index*pageIDBytes:])); err != nil {
			return fmt.Errorf("free list: %w", err)
		}
	}
	return nil
}
