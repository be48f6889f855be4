package rosterstore

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// populateFields gives every field below value a nonzero value. Numbers and strings are distinct.
func populateFields(value reflect.Value, fieldCount *int) {
	*fieldCount++
	switch value.Kind() {
	case reflect.Struct:
		for _, field := range value.Fields() {
			populateFields(field, fieldCount)
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		populateFields(value.Index(0), fieldCount)
	case reflect.Array:
		for index := range value.Len() {
			populateFields(value.Index(index), fieldCount)
		}
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString(fmt.Sprint(*fieldCount))
	default:
		value.Set(reflect.ValueOf(*fieldCount).Convert(value.Type()))
	}
}

func TestRecordsKeepEveryField(t *testing.T) {
	var expected struct {
		Head        roster.Head
		Participant roster.Participant
		Chat        roster.ChatBatch
		Captions    []roster.Caption
	}
	populateFields(reflect.ValueOf(&expected).Elem(), new(int))

	value, err := store.EncodeRecord(convertHead(&expected.Head, 1))
	require.NoError(t, err)
	head, _, err := decodeHead([]byte(value), expected.Head.Version)
	require.NoError(t, err)
	require.Equal(t, expected.Head, head)

	value, err = store.EncodeRecord(convertParticipant(&expected.Participant))
	require.NoError(t, err)
	participant, err := decodeParticipant(expected.Participant.ID, []byte(value), expected.Participant.Version)
	require.NoError(t, err)
	require.Equal(t, &expected.Participant, participant)

	value, err = store.EncodeRecord(convertChat(&expected.Chat))
	require.NoError(t, err)
	chat, err := decodeChat(fmt.Sprintf("%x", expected.Chat.ID), []byte(value), expected.Chat.Version)
	require.NoError(t, err)
	require.Equal(t, &expected.Chat, chat)

	value, err = store.EncodeRecord(convertCaptions(expected.Captions))
	require.NoError(t, err)
	captions, err := appendDecodedCaptions(nil, []byte(value))
	require.NoError(t, err)
	require.Equal(t, expected.Captions, captions)
}
