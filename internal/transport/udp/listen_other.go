//go:build !linux

package udp

// Listen opens a Socket.
func Listen(options Options) (Socket, error) {
	return ListenPortable(options)
}
