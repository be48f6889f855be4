# Audio under loss, mutes and many speakers

Chromium 156 and Firefox ESR 153 against real processes, on 8 cores of a shared 32-vCPU AMD EPYC VM. Each figure is one run of 20 s unless a range is given.

## The problem

At 10% loss a listener concealed 9 to 11% of its samples. Nothing repaired audio: receiver reports said zero loss, so Opus FEC stayed off, and the forwarder dropped even a packet that was merely reordered.

## Options

| Option | Result |
|---|---|
| In-band FEC alone | Not run. It repeats one frame, so bursts of 3 at 10% loss leave 6.7%, and a listener's own loss never reaches the encoder |
| RED on every link | Not run. It costs 32 kbps per repeated frame on clean links, and Firefox offers no RED for audio |
| Cursors wait for the uplink's repair, as for video | Rejected on paper. Each loss would stall all listeners for a round trip, and hold back the packet that carries the FEC |
| NACK in both directions, a wait of 15 ms, then a gap in the slot's sequence numbers | Chromium at 40 ms: 0 to 1.0% concealed, and 0.9 to 2.9% with bursts of 3. Firefox as a listener: 8.9%, because it sends no audio NACK |
| The same, and losses in transport-wide feedback count as requests | Firefox as a listener: 1.3%. Feedback reports a packet once, so a lost repair is final; it is now sent twice |
| The same, and RED for 20 s after a request that comes over 120 ms late | In use. `busy-households.yaml` at half scale, in simulation: 20 of 79 Wi-Fi sessions missed their audio before, none after |

The bursts above have a geometric length with a mean of 3. With RED the listener's buffer shrinks to about 70 ms, so a burst of more than 3 frames is concealed: 3.7% on Chromium's downlink, and 5.1% with every service delayed by 60 ms and its frames joined. A run has only about 33 bursts, so the test used bursts of exactly 3, as do the figures below. That was weaker, and the [audit](stricter-benchmark.md#audit-of-the-changes-to-the-checks) restored geometric lengths.

A longer buffer for those bursts was tried and not adopted. The client set the audio receivers' `jitterBufferTarget` to 150 ms for 20 s after `packetsLost` grew by more than 3 in a second. With geometric bursts, Chromium's downlink concealed 2.4, 2.6, 3.9 and 4.0% in 60 s, against 3.3 and 3.5% in concurrent runs without it. Its mean buffer was 133, 112, 93 and 80 ms, so the trigger was often inactive, probably because repairs cancel `packetsLost`. A trigger on concealed samples is untried. With nine tests at once and a load average of up to 180 on 32 vCPUs, 2 of 8 runs without the change and 1 of 5 with it exceeded the limit of 5%, at 5.1 to 5.8%.

At a round trip of 150 ms, Chromium's downlink conceals 0.3% and 3.0% with RED. Its uplink, which has only NACK and FEC, conceals 2.1% and 5.2%. Firefox conceals 5.5% on its uplink and 2.5% on its downlink at random loss. Chromium's own RED on the uplink is the next thing to try.

## The nonce

The first plan gave a repair a new transport-wide sequence number, like any packet. Audio has no RTX stream in browsers, so the repair keeps its SRTP index, and the header is authenticated data: two tags under one AES-GCM nonce reveal the authentication key. A repair is therefore rebuilt byte for byte, with its padding, joined frames and RED blocks. The congestion controller counts the original as lost, because feedback would report the copy's arrival as a delay of 70 ms. Chromium encrypts its own repairs again under the same index, so the answer refuses that extension for the microphone.

At first the forwarder guessed that a client sends no NACK until it had seen one. A packet that was only reordered could then be copied to a client that had not asked. The offer now says it.

## Mutes

Chromium's RTP timestamps stand still while a sender has no track. The listener takes each mute for a delay of that length: five mutes of 0.4 s left 1.4 s in its jitter buffer. Rebasing only when a cursor restarts would miss a change of device, and a mute that is shorter than its roster commit. The uplink now shifts its timestamps whenever a packet is 120 ms later than they imply. A stall of the network is treated alike; the listener then speeds up once instead of keeping a larger buffer. The buffer after the mutes is 40 to 56 ms.

## Who is heard

The ranking averaged levels in dB, and an incumbent's advantage of 1.4 on that scale is about 12 dB. Three students who were 6 dB quieter kept the teacher out. Slots are now ranked by power with an advantage of 3 dB, after the loudest source and the speaking teachers. The dominant speaker keeps the dB score, which favours sustained speech over a cough. The unit test passed while the browser test still failed: the gateway copied only the sources, and not the role, when it committed a member.

`usedtx=1` alone left 50 packets per second from a microphone with steady noise at -70 dBov. It fell to 4.5 once the microphone had carried speech first. So the forwarder also drops sources that stay below -65 dBov.

## The speaker of a meeting on several forwarders

Each loop reported its own publisher once. A loop that briefly chose another speaker than the rest could leave the gateway with the wrong one until the next change. Letting one forwarder decide needs a choice that survives failovers. Repeating every report makes two loops that disagree alternate. A report is now repeated every 500 ms only while the speaker would replace any incumbent, in which case all loops agree.

A steady source that became dominant in a pause kept the role: 1.4 times a level of -33 dBov is -20 dBov. The benchmark's own tone showed it, with 2.3 s on the wrong tile for 114 viewers. A source with the highest score now also wins with 6 dB more power.

## The buffer under bursts

libwebrtc's `ReorderOptimizer` lengthens the buffer by 20 ms only if that saves 1% of the packets. With geometric bursts at 10% loss, the fourth frame of a burst is worth just that, so the buffer settles near 70 ms and 3% stay concealed, however deep RED is. Only the page can ask for more.

The trigger of the earlier trial was `packetsLost`, which repairs cancel. It is now 3 lost or requested packets and 40 ms of audible concealment within a second, and it holds 160 ms for 20 s. Five runs of 60 s on 8 reserved cores of the loaded VM, with bursts of mean 3:

| Listener's downlink | Before | After | Mean buffer |
|---|---|---|---|
| Chromium | 2.9 to 4.4% | 1.5, 1.7, 2.0, 2.3, 2.5% | 149 to 168 ms |
| Firefox | 1.8 to 3.0% | 1.7, 1.7, 2.1, 3.0, 3.0% | 174 to 193 ms |

A sixth run without reserved cores, at a load average of 150, gave 0.9 and 2.1%. The price is 90 ms of delay on such links.
