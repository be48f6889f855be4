# removed-controllers-hide-leader

**Found by** the model tester `core-7`.

**How it showed.** `cluster apply` replaced all three global controllers, and every process crashed before the operator had stopped the old ones and copied the file. No gateway or forwarder registered again.

**Cause.** A node that cannot register asked the zone controllers for the topology only if it had no connection to a global controller. The removed ones restart without a topology, and accept connections.

**Fix.** It asks them after every 5 s of failed registrations.

**Rejected.** A waiting global controller could adopt the zone controllers' topology and pass it on, also to TURN servers and recorders, which cannot ask those themselves. After a restore on new addresses, that would lead them to the lost controllers for good. They still need the new file at a restart.

**Cost.** Unregistered nodes also ask while the store starts. With a silent zone, each such probe delays a registration by up to 2 s.

**Test.** `TestDiscoveryPassesRemovedGlobalControllerThatAcceptsConnections`.
