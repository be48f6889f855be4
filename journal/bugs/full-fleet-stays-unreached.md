# full-fleet-stays-unreached

**Found by** a model tester, on real processes with six forwarders of 40 Mbps and the packets between one forwarder and all clients dropped.

**How it showed.** Small meetings moved. The classes of 28 and 30 had no media for the whole fault, 14 to 24 s, in three faults.

**Cause.** The move off an unreached forwarder needed room for the meeting's present load. A failover may also use the reserves, so a crash of that forwarder would have been served.

**Fix.** That move uses the reserves too, and still tries each forwarder once.

**Test.** `TestMeetingsLeaveUnreachedForwarderOfFullFleet`.

**Open.** In one more run of three faults on that overloaded fleet, every meeting that was on the forwarder moved, most after 8.5 s. Two cases took longer, and neither has a test:

- A class with many rejoins waited 16 s. By reading, newcomers who never connect count against the majority of timed-out transports.
- A healthy class was consolidated onto the forwarder 1 s after another had left it, and had no media until the fault ended.
