# Journal

Each file is one design decision, with the options tried, their figures and the wrong guesses. It describes the code of its time; the [manual](../README.md#documentation) describes today's.

[bugs/](bugs) has one note per bug, fixed or open. [Known issues](../README.md#known-issues) lists the open ones, and [open-bugs](open-bugs.md) the unconfirmed leads. [reviews/](reviews) has the verdicts on changed tests.

## Capacity

- [Baseline](baseline.md)
- [Second readings of changed tests](reviews)
- [Where the school hour's time goes](where-time-goes.md)
- [Tests that were loosened after a failing run](loosened-tests.md)
- [What limits the school hour](school-hour-bottlenecks.md)
- [The roofline of the school hour](school-hour-roofline.md)
- [The forwarder's CPU per viewer](forwarder-cpu.md)
- [The send path](send-path.md)
- [Fewer services and messages per viewer](service-batching.md)
- [What remains of a loop's CPU time](loop-overheads.md)
- [AES-GCM with VAES](vector-aes-gcm.md)
- [A network path with segmentation offload](veth-path.md)
- [What delays the first picture](first-frame.md)
- [What a join costs, and what delays its answer](join-cost.md)
- [The control plane's CPU time](control-plane-cpu.md)
- [Measuring LiveKit and Galène beside galemeet](peer-comparison.md)
- [Memory of a source's log](log-retention.md)
- [Components of a session](session-components.md)

## Admission and placement

- [One budget of CPU time and egress decides admission](cpu-budget.md)
- [Admitting to the CPU that exists](full-cpu-admission.md)
- [Idle cameras and a slower CPU share one slack](idle-credit.md)
- [A loop that is denied the CPU sheds everything at once](denied-cpu.md)
- [When a forwarder sheds layers](load-shedding.md)
- [A CPU-bound fleet is filled evenly across zones](fleet-capacity.md)
- [The reserve bounds relays and moves, not only joins](fleet-reserve.md)
- [Growth is learned, and only a matching join rate refuses a meeting](growth-prediction.md)
- [Placement uses three load estimates and the rosters' member counts](placement-policy.md)
- [The overflow trigger allows for Poisson noise](overflow-trigger.md)
- [Meetings leave a starved forwarder without a freeze](starved-forwarder.md)
- [Keeping connected clients served while joins overload a gateway](gateway-overload.md)
- [The cost of refused joins](refused-joins.md)

## Smoothness

- [Estimating a viewer's link](bandwidth-estimator.md)
- [The capacity bound, and what else reduces freezes](capacity-bound.md)
- [A bound for downshifts](downshift-bound.md)
- [Long, lossy and shared home links](home-links.md)
- [Five ordinary situations that break checks 9 and 10](ordinary-situations.md)
- [Measuring a provider's capacity](provider-capacity.md)
- [Controlling viewers behind one bottleneck](provider-groups.md)
- [Layers whose keyframes fit](keyframe-size.md)
- [The scored client recovers from loss as a browser does](loss-recovery.md)
- [Copies, FEC or faster NACK handling](repair-schemes.md)
- [Audio under loss, mutes and many speakers](audio-repair.md)
- [Recovery after an uplink limit](uplink-recovery.md)
- [Screens, replays and layers in real browsers](screens-and-layers.md)
- [Which congestion rules earn their place](rule-ablation.md)
- [A reduced frame rate in place of a suspension](reduced-frame-rate.md)
- [A second layer for a shared video](moving-screens.md)
- [Downshifts that no sender can complete in time](impossible-downshifts.md)
- [The targets for freezes and shifts](smoothness-targets.md)

## Failures

- [Fences as views, confirmed twice](fence-protocol.md)
- [False fences under overload](false-fences.md)
- [Failed paths are constraints, not accusations](path-constraints.md)
- [Detecting a forwarder that clients cannot reach](unreachable-forwarder.md)
- [Meetings move while a fence is confirmed](early-successors.md)
- [A successor adopts a transport under its own SSRCs](transport-adoption.md)
- [An uplink packet names the transport that it is for](uplink-freshness.md)
- [A planned move never sends a tile twice](planned-move-handover.md)
- [New connections after a forwarder fails, not early or standby ones](recovery-connections.md)
- [What a failover of 20,000 members costs](failover-cost.md)
- [Leaving a lost zone before its lease expires](zone-loss.md)
- [Media without controllers](control-outage.md)
- [The main tile follows the speaker without a gateway](gateway-outage.md)
- [Slow disks](slow-disks.md)
- [Changing the cluster while it runs](topology-changes.md)
- [Slow disks, large crashes and changes of the cluster: what was reached](availability-targets.md)
- [The forwarder follows a new address, and tells the client](address-changes.md)

## Store and scale

- [One member migrates the store, and the others copy it](store-format-3.md)
- [Committed checkpoints verify each copy of the store](store-checkpoints.md)
- [Writes share etcd transactions, and a failed write ends the leader's term](store-group-commit.md)
- [The store's backlog stays in the gateways](store-overload.md)
- [The store's startup gate copies state instead of replacing members](store-startup-gate.md)
- [One writer per roster, and what a timed-out commit or a delayed join may do](roster-commits.md)
- [Meetings are divided among several etcd groups](meeting-shards.md)
- [The leader indexes its forwarders, and reassigns a zone in steps](leader-scans.md)
- [A term serves before it has restored its meetings](term-start.md)
- [The closure day](closure-day.md)
- [The control plane against its targets](control-plane-targets.md)
- [Sharing a meeting's chat budget](chat-budget.md)
- [Plain students are sent as columns](assembly-roster-bytes.md)
- [How a gateway holds many meetings and connections](gateway-structure.md)

## Lessons and history

- [Lessons as instances of a meeting ID](lessons.md)
- [Explicit lessons](explicit-lessons.md)
- [The lesson resource](lesson-resource.md)
- [A model of the lesson rules](lesson-model.md)
- [Revoking one meeting token](meeting-token-revocation.md)
- [Events move into few compressed records, and the store has no hard quota](event-storage.md)
- [History moves from the store to a SQL database](history-database.md)
- [Leaves of sessions that the history has finished](history-repeated-leaves.md)
- [Quality summaries](quality-summaries.md)

## Features and clients

- [The stage's layout](stage-layout.md)
- [Breakout rooms](breakout-rooms.md)
- [Polls](polls.md)
- [Captions](captions.md)
- [Languages](languages.md)
- [The stored form of recordings](recording-format.md)
- [Learning platforms](learning-platforms.md)
- [The platforms' APIs and TURN against their references](platform-conformance.md)
- [TURN for networks that permit only TLS](turn.md)
- [Every device publishes three layers](camera-modes.md)
- [The browser client against real Chromium](browser-client.md)
- [One client without I/O for applications and the load generator](client-engine.md)
- [One policy for the Go client and the browser](client-policy.md)
- [iPads, Chromebooks and TLS-only networks: what was reached](device-targets.md)
- [Keeping the pages true](page-integrity.md)
- [A dashboard for 2 and for 2,400 forwarders](dashboard.md)

## Benchmarks and tests

- [How long each interface takes](interface-timing.md)
- [The load generator](load-generator.md)
- [Scoring against the schedule, not against what clients did](smooth-viewer-score.md)
- [Making the benchmark see what a browser sees](stricter-benchmark.md)
- [The population benchmark](population-benchmark.md)
- [The link emulator against Linux](link-emulator-validation.md)
- [A checker that is cheap at full scale and can fail](promise-checker.md)
- [The independent promise check](promise-check.md)
- [One deterministic simulator](simulator.md)
- [The simulator's speed with roster churn](simulator-speed.md)
- [The simulator charges the leader and the store](control-costs.md)
- [Load tests send microphones, hands, chat and moderation](roster-churn.md)
- [The two largest scenarios on one machine](large-scenarios.md)
- [Runs on separate machines](separate-machines.md)
- [Violations of checks 1 and 2 on saturated machines](overload-violations.md)
- [Scenarios on new seeds](acceptance-runs.md)
- [Each expected value, and the browser test that asserts it](browser-acceptance.md)
- [Soak](soak.md)
- [Intermittent test failures](intermittent-tests.md)
