package server

import (
	"encoding/binary"

	"github.com/pion/stun/v4"
)

// The first byte of REQUESTED-TRANSPORT and of REQUESTED-ADDRESS-FAMILY.
const (
	transportTCP      = 6
	addressFamilyIPv6 = 2
)

// transaction is the request that the library is handling. pion/turn 5.1.5 answers some refusals with other codes
// than RFC 8656's, and some not at all, so connection corrects its responses.
type transaction struct {
	request stun.Message
	// userID and key belong to the request's credentials.
	userID string
	key    stun.MessageIntegrity
	// isAuthentic is the library's verdict on those credentials.
	isAuthentic, isAnswered bool
}

// hasClass reports whether message is a STUN message of class. ChannelData is none.
func hasClass(message []byte, class stun.MessageClass) bool {
	if !stun.IsMessage(message) || message[0]&0xc0 != 0 {
		return false
	}
	var messageType stun.MessageType
	messageType.ReadValue(binary.BigEndian.Uint16(message))
	return messageType.Class == class
}

func (t *transaction) hasAttributeValue(attribute stun.AttrType, firstByte byte) bool {
	value, _ := t.request.Get(attribute)
	return len(value) > 0 && value[0] == firstByte
}

func (t *transaction) buildRefusal(code stun.ErrorCode) []byte {
	// Build fails only for a code without a standard reason.
	return stun.MustBuild(stun.NewTransactionIDSetter(t.request.TransactionID), stun.NewType(t.request.Type.Method, stun.ClassErrorResponse), code, t.key).Raw
}

// correctRefusal returns the library's error response, or its replacement with the standard code.
func (t *transaction) correctRefusal(response []byte) []byte {
	var decoded stun.Message
	var refusal stun.ErrorCodeAttribute
	if !t.isAuthentic || stun.Decode(response, &decoded) != nil || refusal.GetFrom(&decoded) != nil {
		return response
	}
	lacksCapacity := refusal.Code == stun.CodeInsufficientCapacity || refusal.Code == stun.CodeAllocQuotaReached
	switch {
	case lacksCapacity && t.hasAttributeValue(stun.AttrRequestedTransport, transportTCP):
		return t.buildRefusal(stun.CodeUnsupportedTransProto)
	case lacksCapacity && t.hasAttributeValue(stun.AttrRequestedAddressFamily, addressFamilyIPv6):
		return t.buildRefusal(stun.CodeAddrFamilyNotSupported)
	case refusal.Code == stun.CodeUnauthorized:
		// The credentials are valid, so permitsPeer has refused.
		return t.buildRefusal(stun.CodeForbidden)
	}
	return response
}

// refuseUnanswered returns the response to a request that the library has dropped. allocationUserID is nil without an allocation.
func (t *transaction) refuseUnanswered(allocationUserID *string) []byte {
	switch {
	case allocationUserID == nil:
		return t.buildRefusal(stun.CodeAllocMismatch)
	case *allocationUserID != t.userID:
		return t.buildRefusal(stun.CodeWrongCredentials)
	}
	return t.buildRefusal(stun.CodeServerError)
}
