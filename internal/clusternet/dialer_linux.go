package clusternet

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// deferPortSelection lets connect choose the source port. A port that bind chooses
// is unavailable to every other connect on the machine.
func deferPortSelection(_, _ string, connection syscall.RawConn) error {
	var optionError error
	controlError := connection.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(controlError, optionError)
}
