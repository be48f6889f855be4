package migration

// steps run in this order.
var steps = []step{
	migrateGeneration,
	migrateSchedules,
	migrateEvents,
	migrateRosters,
	migrateCommittees,
	migrateRestoreHold,
	migrateTokenCutoff,
}
