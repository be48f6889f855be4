# iPads, Chromebooks and TLS-only networks: what was reached

No iPad, Safari or hardware encoder was available. Chromium imitates their features. Figures are from real processes and browsers on four cores of a 32-vCPU AMD EPYC VM. `.ci/run` runs every test below.

| Target | State | Evidence |
|---|---|---|
| Every sender publishes three layers, also with RIDs only or `_KEY` modes | Reached. The Go client sends both | [Design](camera-modes.md), `TestCameraModesKeepPromises`, `TestLearnUndeclaredSSRCsAtEachForwarder`, `TestOmitLowerLayersOfKSVCBetweenKeyframes` |
| Fewer layers and tiles on a slow CPU | Built. The thresholds were not tried on a slow device | `device_limits.test.js` |
| The page starts with Safari's features, or names the version that it needs | Reached in the imitation | `device_limits.test.js` |
| `galemeet turn`, and coturn | Reached | `TestRelayMediaThroughTURNAcrossFaults`, `turn.test.js`. `TestRelayMediaThroughCoturn` skips without coturn |
| A relayed viewer freezes for under 2 s at the loss of a TURN server or a forwarder | Reached up to a round trip of 150 ms: at most 1,700 ms in Chromium and 1,773 ms in Firefox, in one run of nine faults. Longer paths were not run, and exceed it from about 200 ms | [Runs and three approaches](turn.md#freezes) |
| TURN's viewers per core | 339 to 359, at 1.8 Mbit/s each | [`BenchmarkTURNServer`](turn.md#viewers-per-core) |
| A shared tab's sound, a mode for video, wide screens | Reached. The sound is mono, in the member's one audio source | `screen_sharing.test.js` |
| The connection test page | Reached | `connection_test.test.js` |
| One client policy | Reached for signaling and the media path's timeouts. The handshake's timeouts differ, because a browser hides its progress. The choice of a TURN path shares only one constant | [Design](client-policy.md), `TestTraces`, `TestMediaPathTraces`, `traces.test.js`, `path_monitor.test.js` |
| A typed SDK from `npm pack` | Reached | `package.test.js` |
| One class with Chromium, Firefox, the Safari imitation and a TLS-only member, at all layers, through a crash and a drain | Reached | `mixed_class.test.js` |
| Firefox stays synchronized when its uplink falls to 300 kbps | **Missed**: 7 unsynchronized seconds, against a bound of 3. A fix reached 0 to 2, but broke the connection indicator and was removed | [Runs](bugs/firefox-uplink-lip-sync.md) |

The testers' five scripts pass on f3e7f113: the blocked port, TCP to a private address, the camera's switch, the tab's sound and Firefox's synchronization. The bugs without a script have `TestLargestAcceptedPayloadFitsTheMTUOfTunnels`, `still_camera.test.js`, `contact_timer.test.js` and the tests of Safari and `_KEY` modes above.

Firefox's [slow return to 720p](bugs/firefox-slow-uplink-recovery.md) remains a known issue.
