package gateway

const (
	// maxWaitingConnectionCount is about one second of handshakes on eight cores.
	maxWaitingConnectionCount = 8192
	// Waiting connections and connections to other nodes each get one part in descriptorShareDivisor.
	descriptorShareDivisor = 12
)

// connectionLimits keeps clients from taking the last descriptor. Without one, the gateway
// could neither refuse a client nor reach another node.
type connectionLimits struct {
	maxConnectionCount, maxQueueLength int
}

func computeConnectionLimits(configuredConnectionCount, openFileLimit int) connectionLimits {
	share := openFileLimit / descriptorShareDivisor
	maxQueueLength := min(maxWaitingConnectionCount, share)
	return connectionLimits{min(configuredConnectionCount, openFileLimit-share-maxQueueLength), maxQueueLength}
}

// getMaxExcessCount returns the part of maxQueueLength for WebSockets beyond maxConnectionCount whose join has not been read.
func (l connectionLimits) getMaxExcessCount() int { return l.maxQueueLength / 4 }
