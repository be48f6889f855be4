# Making the benchmark see what a browser sees

## Problem

The benchmark passed with all audio removed, with every packet sent twice, and with a store that never called `fsync`. Check 9 needed pinned cores or an egress limit, so it could not fail under default settings. The scored client sent fewer datagrams than Chromium and knew things that a browser does not.

Unless a row says otherwise, figures are from real processes on one AMD EPYC virtual machine with 8 vCPUs, one run each.

## Mutated products

Each mutation was a patch of one or two lines in a copy of the tree.

| Mutation | Scenario | Result |
|---|---|---|
| None | `smoke.yaml` | Passes; 39 of 39 smooth |
| `assignAudioSlots` returns at once | `smoke.yaml` | `missing_audio` for all 33 listeners; 15% smooth, the speakers |
| `flushBatch` sends each batch twice | `smoke.yaml` | 1,296 violations of check 6, from SRTP's replay filter |
| Each feedback packet retransmits each slot's last packet | `smoke.yaml` | Check 6: repair is 9.2% on clean links |
| The encoder halves its upper layers | `smoke.yaml` | Enhancement ratio 0.51 instead of 0.98; 5% smooth |
| etcd with `UnsafeNoFsync` | `power-loss.yaml` | 3,063 violations, 91 evictions |
| The same | The same with `kill` for `power_loss` | Passes, which was the gap |
| None | `power-loss.yaml`, 2 seeds | Passes |

Four checks needed no mutation, because the product of that time failed them:

| Check | Run | Before | After |
|---|---|---|---|
| Overlap of two transports | `hot-forwarder.yaml --scale 0.5` | Not recorded | 68 violations |
| Falling ramp | `provider-ramp.yaml --scale 0.4`, one history | 363 downshifts, 31% late | 773, 37% late |
| Start of cross traffic | `busy-households.yaml --scale 0.4`, one history | 109 downshifts, 3 late | 195, 9 late |
| Falls of a trace | Four LTE traces, one history | 56 downshifts, 12% late | 112, 85% late |

The ramp's smooth share rose from 75% to 84% with the stricter reading. The 32 s of the slow ramp had been excluded, and now dilute the freezes of the fast collapse.

## Check 9 without a measure of load

Counting every freeze that the media's own links did not explain gave these false reports:

| Case | Explanation added |
|---|---|
| Tiles returned 5.4 s after a 10 s outage of a trace, just outside the reference's window | The links since the last rendered picture |
| A client learned of a new camera 226 ms before it learned of the new speaker, and dropped a thumbnail meanwhile | Its own subscription, within 2 s of a scheduled change |

Faults, the feedback's links and a stalled generator explain a freeze too. They apply only while no forwarder on the path is measurably loaded, so nothing that counted before is excused, apart from the client's own subscription. The first true report was a provider group that suspended base layers on idle 19 Mbit/s links for 4 s.

Tests on real processes leave check 9 out, because other tests take the servers' CPU time. It could not fail in them before.

## Readings

| Question | Choice | Why |
|---|---|---|
| Does a late admission count in `peak_smooth_viewers`? | In a deliberate overload, if it is smooth from its accepted attempt | At first it counted in every scenario; the audit below reverted that. It stays out of `admitted_session_count` and `smooth_session_share` |
| Must layers beside a download fit the fair share? | Or stay free of freezes for 4 s | On a shared link only the total must fit, and the download yields. A sender cannot measure the fair share |
| Does a trace's outage stop a downshift's clock? | No | That was built first, and left no sample: the only falls of the four traces that alter a reference are outages. Suspending the tiles completes the downshift |
| Enhancement in bytes | Against the nominal reference | The cap of 1 per second costs a flawless run 1.1% (0.989 in the two simulated capacity scenarios, which require 0.98) |
| Duplicates across transports | Overlap of the sender's sequence ranges | The last packets of the old transport may arrive after the first of the new one. That is no duplicate |

## Power loss

| Option | Outcome |
|---|---|
| A switch in the store | Not built. It would test the switch, not whether etcd's writes are synchronized |
| Intercept `fsync` with seccomp and copy the file | Not built. Each call would copy a 64 MB log |
| A device-mapper target | Not built. It needs root and a block device |
| A FUSE file system with an undo log per file | Built, on go-fuse. It is mounted only for a scenario with this fault |

Directory operations are durable at once, and no write is torn.

## Chromium's traffic

Chromium 156 with two network interfaces, 40 ms round trip, datagrams per second:

| Role | Feedback | Reports | Checks | Total |
|---|---|---|---|---|
| Viewer, 1 slot | 16.1 | 1.1 | 0.8 | 18.0 |
| Viewer, 5 slots | 16.0 | 5.3 | 0.8 | 22.1 |
| Viewer, 25 slots, 5 in use | 16.1 | 24.9 | 0.7 | 41.7 |
| Publisher of the base layer | 16.0 | 2.1 | 0.8 | |
| Publisher of all layers, with audio | | 4.9 | 0.7 | |

The wrong guess was a faster feedback rate. The difference is one report per negotiated video slot, so the 33 datagrams/s that prompted this work fit a page with 16 slots. The generator now sends 19.9 instead of 17.0 per viewer in the school hour.

Chromium's estimate was 300 kbps at first and 3,340 kbps 200 ms later. The client's start rate fell from 1,600 to 300 kbps; it has its second layer after 0.2 to 0.4 s. In a simulated school hour at scale 0.3, that and the unannounced address changes left the first frame at 1,159 ms at p99, and moved the enhancement ratio from 0.9763 to 0.9756.

A client without a speaker announcement had shown the scheduled speaker, so servers that never announced one would have passed. It now shows the host, as the meeting page does.

## Real browsers

| Option | Outcome |
|---|---|
| Browsers replace planned members | Not built. Chromium cannot decode synthetic pictures, and synthetic viewers cannot check Chromium's |
| Groups of browsers as guests of planned meetings | Built |
| Drive Chromium with a DevTools library | Not needed. The page asks its own origin for the join and posts its samples. The DevTools pipe only ends Chromium with the bench |
| The offset from `estimatedPlayoutTimestamp` | Not built. It would trust the forwarder's sender reports |
| The offset from a tone and a clock in the picture | Built. One chunk of 10 ms was not enough: a run had an offset of 2,128 ms, probably from the synthetic speaker's noise. A tone now lasts 100 ms before it counts |

The first camera drew 30 random rectangles per picture. Chromium's encoder dropped two thirds of those pictures at 1,200 kbps, and the viewers showed 10 per second, which no metric revealed. Drifting, blurred shapes give 29.8, and the report now has the frame rate.

The school hour at scale 0.5 with 8 browsers, on 24 cores of a shared machine:

| Seed | Median fault freeze, browser and synthetic | Audio offset, p50 and p95 | Pictures per second | Result |
|---|---|---|---|---|
| 2 | 617 and 573 ms | 21 and 63 ms | 25.6 | Passed |
| 3 | 783 and 430 ms | 22 and 48 ms | 23 | Failed check 9 twice, when the announced speaker flipped for 0.45 s |
| 4 | 1,100 and 490 ms | 27 and 107 ms | 16.9, short of CPU | Passed |

So the two medians were within 200 ms on one seed of three. The cause was the browsers' lack of CPU time, and seed 3's flip was the benchmark's own tone: see [the later runs](browser-acceptance.md#the-school-hour).

## Chromium sends one NACK above the base layer

Browsers on lossy links froze for 3.2 s where synthetic viewers never did. In a packet trace, Chromium requested a lost top-layer packet once, and a base-layer packet every 100 ms. The probable cause, not confirmed in its source: the next picture's base layer is continuous, which clears the NACK list. The forwarder now also repairs these packets from transport-wide feedback.

`browser_freeze_share` of three viewers for 110 s, at 2% loss in bursts of 2 and a round trip of 60 ms, on 8-vCPU VMs:

| Forwarder | Seed 10 | 11 | 210 | 211 |
|---|---|---|---|---|
| NACK only | 15.1% | 21.8% | 17.1% | 17.4% |
| Also reported losses, and retransmissions without feedback | 1.3% | 1.4% | 2.7% | 2.5% |
| Also up to 64 packets without feedback (built) | 1.3% | 0.31% | 0.34% | 0.07% |

An experimental Go client stopped requesting the first missing enhancement packet of a gap once a later base layer had arrived. `smooth_session_share` of the simulated school hour at scale 0.3, seeds 41 to 48:

| Forwarder | Present client | Experimental client |
|---|---|---|
| NACK only | 0.998 to 1 | 0.91 to 0.95; all seeds failed |
| Also reported losses, and retransmissions without feedback | 0.998 to 1 | 0.978 to 0.995; 7 seeds failed |
| Built | 0.998 to 1 | 0.995 to 1; all seeds passed |

That client is not committed: with it, `random-overload` seed 23 has four freezes of about 200 ms, whose cause is not known. It also kept the timeout of 700 ms, so it understates Chromium's freezes. The CPU cost of the new repair was not measured; a session without a loss pays one nil check per packet. [Both were replaced later](loss-recovery.md).

## Check 8 on a fleet that is bound by CPU

Re-homing counted as falsely refused while any forwarder was below 90% of its cores. Admission now stops near 75%, so a simulated kill of one of two full forwarders gave 997 false violations. The same rule excused every refusal on a loaded fleet, where the reserve matters. A refusal now always counts while faults have hit at most one of three or more forwarders. Beyond that it counts while a forwarder is below 50%. The audit below narrowed this.

## Cost to the headline figure

The same servers under the earlier and the present client, alternately, on six seeds: the school hour's population at scale 1.1 (about 1,130 viewers), without the kill, on two forwarders with one pinned core each.

| Cores | Earlier client | Present client | Change per seed |
|---|---|---|---|
| Forwarders | 1.10, 1.21, 1.26, 1.12, 1.21, 1.21 | 1.18, 1.25, 1.28, 1.20, 1.25, 1.20 | -1 to +8%, mean 3.6% |
| Control plane | 0.341 on average | 0.350 | Mean 2.7% |
| Generator, in the 90th second | 1.68 on average | 1.79 | Mean 6% |

So Chromium's traffic costs about 3.5% of the smooth viewers per core. That is an estimate from CPU time at 60% load, not a capacity search. The new scoring took no session from the smooth ones in a school hour at scale 1 (1,068 sessions, 99.99% timely audio).

The browsers' [recovery from loss](loss-recovery.md) came later. It adds no CPU time that could be measured, and six school hours with it had 1 session of 6,539 that was not smooth. So the total stays about 3.5%. Outside the headline it costs more: 2 points of the smooth share in `busy-households.yaml`.

## Audit of the changes to the checks

Several checks changed after they had failed. A model that wrote none of those changes compared the checker, the scorer and the scenarios with the released ones, the acceptance rules and the requirements. No released scenario changed, and the supplied scenarios are byte for byte the originals.

| Change | Verdict | Reason |
|---|---|---|
| Check 8 always counts a refusal within the reserve | Kept | Stricter, and the promised invariant: with three or more forwarders, the largest fits on the others |
| Check 8 otherwise excuses a refusal from 50% load, not 90% | Tightened | A viewer may wait only "beyond that reserve". The excuse also applied with no fault at all, and counted targets that had long recovered or whose reports were only delayed. It now needs a forwarder that is lost at that time; otherwise 90% applies. The 50% itself is a judgment that no rule states |
| A tile is affected if its publisher lost its forwarder | Kept | The publisher's forwarder is on the media path, and the definition of `unaffected_smooth_session_share` names it. Check 9 still counts the freeze; only the random sweep omits it, beyond the reserve. That is wider than a literal "the faulted forwarders' viewers", and lasts until the run ends |
| The host is expected until the first spoken turn | Kept | The schedule makes the host the first speaker. Turns come from the schedule, so a server that announces none still fails |
| A turn under 1 s counts only if a client switched | Kept | A new speaker is due within 1 s, so a shorter turn need not appear. No tile time is excluded: one of the two speakers is due at every viewer, and the turn's audio is scored. It is the one place where the expected source depends on the product. An ignored turn yields no `speaker_switch` sample |
| No roster is required after a departure | Kept | It is a test of the records' completeness, not a promise. The client had closed before the roster could arrive, and the store's log still checks its join |
| Only admitted speakers are expected | Kept | A tile counts only while its source captures. The refused speaker still counts as refused |
| Tests on real processes omit check 9 | Kept | Those tests have no pinning, egress limit or throttle, so the released check could not fail in them. The benchmark counts it in every run, and the simulator's tests assert it. No test asserts it on real processes |
| Audio loss in bursts of exactly 3 | Reverted | "Bursts of 3" permits that reading, but the workload changed after a failure, and was weaker: only longer bursts defeat RED. The scenarios' bursts are geometric too |
| A late admission counts as a smooth viewer | Reverted, except in deliberate overload | It counts as refused, a refused session is not smooth, and only a deliberate overload counts admitted ones. It raised the viewers per core of any run with late admissions |
| A tile that the client dropped within 2 s of a scheduled change | Kept | It is the exclusion of a subscription change |
| A token bucket delays a downshift's start; a trace's gaps are outages | Kept | Check 10 says so |

Two explanations of check 9 are wider than "no link, fault or move", and remain. A fault of any control node explains a freeze at every viewer, and so does a stall of 100 ms in any generator loop. Both apply only on forwarders that are not loaded, where the released check counted nothing, and the freeze still counts against smoothness.

Concealed samples on the downlink at 10% loss, with geometric bursts of mean 3. Each run lasted 60 s instead of 20, on 8 reserved cores of a shared machine. The limit is 5%, and all runs are listed:

| Burst lengths | Chromium | Firefox |
|---|---|---|
| Independent | 2.4, 4.9, 4.6% | 3.4, 4.8, 2.3% |
| The same distribution, from a low-discrepancy sequence (in use) | 4.0, 4.4, 3.3, 2.9, 4.0, 3.2% | 2.3, 2.2, 1.9, 1.8, 3.0, 2.2% |

A seventh run, within the whole network suite, gave 4.0 and 2.5%. The product meets the limit on average, with little margin: bursts of exactly 3 had given at most 3.0%. With independent lengths, a single minute will sometimes exceed it.

## Second audit

A model that wrote none of the changes from `0a50c9e` on read each change to the checker, the scorer, the generator, the scenarios and the limits of existing tests. For each excuse it built a history of a faulty product, and kept it as a test. It wrote the tightened forms itself. An indirect cause needs a bound of its own, because a forwarder that sheds correctly stays below the 90% from which it counts as loaded.

| Change | Old form wrong? | Verdict |
|---|---|---|
| A client's own unsubscription explains a freeze that starts later (3663f06, 0cf5dd2) | Yes: a subscription takes time, and the affected tile is excluded for 2 s | Tightened. A freeze of any age was excused if the client dropped the tile near its end, as before these commits. The drop must now precede the first missing picture's deadline |
| Check 8 counts idle layouts (e3f3995) | Yes: a layout keeps its reservation, and enhancement layers are no reason to refuse | Tightened. It scaled CPU time by bits, 18 times for a gallery whose measured costs differ by 5.8, so a survivor at 5% of a core passed as full. A viewer's fixed cost now counts as 620 kbps, from the costs in `docs/media.md`. The egress share rose from 50 to 75%, since the 50% had already stood for idle layouts. Both shares remain judgments |
| A first subscription is no evidence of a turn (e3f3995) | Yes: it shows the host by default | Kept. It concerns only turns under 1 s, and excludes no tile time |
| A reduction or an address change while pictures are in flight (d74ae75), with the propagation delay for faults (8573d14) | Yes: exclusions go by capture time | Kept. The exclusion cuts the freeze, so about 450 ms are excused and its remainder counts |
| A keyframe whose base layer needs over 400 ms (d74ae75) | Yes: no sender can deliver it | Tightened. It excused a freeze of any length that contained one. The freeze must start with it and end within 2 s |
| A tile displaced by one that the reference still omits (c0ef212) | Yes: the earlier tile has priority | Kept. It needs a suspension and a link that cannot carry both |
| A speaker without a link (c0ef212) | Yes | Tightened. It tested only the freeze's start, so servers that never announced the speaker passed |
| A kill of a loaded forwarder while pictures are in flight | Yes: it counted gaps whose pictures were not yet due | Added by this audit. The kill or pause must precede the first missing picture's deadline |
| The synthetic encoder limits keyframes (55b46eb) | Yes: libwebrtc aims at 300 ms of its rate, and this limit is 450 ms. The format lets a sender drop layers by feedback | Tightened. It also subtracted the pacer's queue, which a browser's encoder does not. A browser keeps its layers and quantizes more coarsely; dropping them costs enhancement, which is the stricter side |
| Loss recovery as in libwebrtc (a9b44c5) | Yes: the client had a repair that browsers lack | Kept. Upper layers get one NACK, and a keyframe is requested after 3 s. Only the skip to a complete keyframe is earlier, as in a browser |
| The generator follows the speaker's ID (7c97144) | Yes, for a speaker who is not a member | Tightened. The page follows the index, so a wrong index would have passed. The index now comes first |
| Check 2 and an unacknowledged join that expires | Yes: an admission 16 s after the expiry counted as a recent one, in a starved `camera-surge` run | Changed by this audit. Only the acknowledgement of the removed entry counts, also if it is still in flight |
| Check 8 just after a throttle | Yes: it expected reserve at once, before any report could show it | Changed by this audit, for throttles only: 1 s of measurement plus the scenario's report delay. The 30 s in which the product restores its capacity are not excused |
| The long round trip's simulation has 120 viewers instead of 30 (9aefed5) | Yes, by its author's count: 5 of 24 seeds missed by sampling error | Kept. The criteria are the same, and their maxima now cover four times the downshifts |
| `downswitch_less_fault_freeze` (3cfbedc) | New | Kept. It subtracts only a finite freeze of a fault that interrupts the downshift, and check 10 is unchanged |
| `uplink.test.js` raises the rate instead of deleting the queue | No | A fair reading, but no remedy. With three runs at once on 8 cores, 3 of 40 rounds then took 5.4 to 6.2 s, against 4 of 20 with up to 7.2 s. The bound is 5 s |
| A teacher in the student's first roster (f48cbcc) | Yes, too lenient | Kept, stricter |
| `first_frame` pauses only on the current tile; the fault's CPU time has the later period as its baseline | Yes | Kept. The later baseline would hide a cost that lasts, and no criterion uses that metric |
| `first-frame-crash-20k.yaml`, `excessive-publisher.yaml` | New | Kept. The first reserves only base layers and shares 32 cores among all processes, so it shows re-homing time and not that the reservations of `forwarder-crash-20k.yaml` fit. The second bounds no safety violation |
| Firefox's gallery at 2% loss instead of 5% | | Kept. It is the required case, and every tile must now play in each 3 s |
| `peak_forwarder_utilization` may be 0.95 instead of 0.9 (97fa99f) | No | Loosened with the product: running meetings may use half of `failover_reserve` without a failure, although the design keeps it from all joins. The base reserve, which carries the invariant, is unchanged |

Simulated seeds had the same verdicts before and after the tightening: `narrow-uplink` 9001 to 9024 (2 fail), `unstable-links` 9001 to 9008 (4 fail on check 10), and `random-overload` 1150 to 1221 (1193 fails on check 8). Without the pacer's queue in the keyframe limit, the same two seeds failed, and the mean smooth share fell from 0.9855 to 0.9851.

### Downshifts that were called impossible

R is the rate before the fall, r the new capacity, T the round trip and B the queue's size.

| Claim | Verdict |
|---|---|
| A deep queue, with min(R T, B) / r + T / 2 above 2 s | Holds, as a lower bound. It cannot occur in `random-links.yaml`, whose queues hold at most 1 s |
| A token bucket whose first delay is below the feedback's resolution or the jitter | Holds only until the first delay or drop that feedback can show. The 2 s count from then |
| The publisher gets no request or delivers nothing | Holds only if its link is scheduled so, and the downshift needs a keyframe. An address change, the publisher's own queue and an outage of signaling are the product's recovery times |
| Random loss has no bound | True of any protocol. It excuses only a downshift whose record shows the loss of every attempt |

### Abandoned forwarders and promise 2

By reading b0e6116 and d74d853, an abandoned forwarder leaves an assignment only by its own confirmation or its lease's expiry. The new risk is a deposed owner that still runs: the forwarder keeps a closed meeting's epochs for 10 minutes, so that owner cannot start the meeting again. The promise holds as the checks define it. Members behind a partition can still exchange media through the abandoned forwarder until its lease ends, which `docs/guarantees.md` states.
