package meeting

// stopAfterPanic stops a meeting whose state may be inconsistent, so that any step may panic again.
// Its clients resume, which starts the meeting anew from the stored roster.
func (m *Meeting) stopAfterPanic() {
	onPanic := m.services.OnPanic
	m.isRejecting.Store(true)
	for client := range sortClients(m.clients) {
		onPanic.RunTask(func() { m.closeClient(client, ErrReconnect) })
	}
	if m.isStopped || !onPanic.RunTask(m.stop) {
		m.isStopped = true
		m.cancel()
		m.onStop(m)
	}
}
