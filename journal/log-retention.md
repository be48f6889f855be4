# Memory of a source's log

## Problem

A forwarder held 550 KB per member in `scenarios/worst-cases/pairs.yaml`, where every member sends 1,200 kbps to one viewer. In a heap profile, 85% were the payloads of the logs and 8% their entries. Sessions, cursors and everything else took 7%.

Each log kept 2 s, for a late repair or a replay, although its only viewer had reported nearly every packet as received within 200 ms.

## Options

| Option | Saving per member | Cost |
|---|---|---|
| Keep only the last 1.4 s, which a viewer of the top layer can request | 90 KB, estimated | A viewer of a lower layer can request older packets |
| Chunks of 16 instead of 4 KB, whose unused ends are a smaller share | Under 15 KB, estimated | Larger logs for audio and thumbnails |
| A lower `GOGC` | None of the live heap | More collections |
| **Release what every viewer has confirmed** | 190 KB, measured | One read of each subscriber per maintenance |

A packet is confirmed when transport-wide feedback has covered it for each viewer, and none of them has had a loss, a gap in its feedback or a NACK within the retention time. It is then kept for 0.5 s. The rule is per viewer and not per packet, so it adds no work to a packet or a repair. Tracking each lost packet might save 50 KB more.

A log keeps the full 2 s from its newest keyframe on, for a paused viewer, for a relay, for a screen, and with over four viewers.

## Result

Real processes on 4 cores of a shared 32-vCPU AMD EPYC VM, 500 members, 42 s after the start, one run each. The heap is sampled after a collection.

| | Before | After |
|---|---|---|
| Payloads, MB | 167 | 79 |
| Entries, MB | 17 | 9 |
| Live heap, MB | 197 | 103 |
| Resident, with about 36 MB of mapped files, MB | 256 | 176 |
| Resident per member, KB | 524 | 360 |

Both runs had only smooth sessions and no violation. They used 0.58 and 0.60 cores, which is within this machine's noise.

Repair is unchanged. Simulations of `home-population.yaml` with 30 meetings of 2 to 5 publishers printed identical metrics, shifts and freezes before and after, on seeds 1 and 2.
