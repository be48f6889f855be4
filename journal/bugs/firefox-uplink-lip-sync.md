# firefox-uplink-lip-sync (open)

**Found by** a model tester, with a tone and a gray level that change each second.

**How it shows.** When Firefox's uplink falls to 300 kbps, video is up to 4 s later than the audio, for about 8 s.

**Suspected cause.** Retransmissions fill the uplink. The forwarder requests a packet every 50 ms, although the queue is 300 ms long.

**Attempt.** Without any NACK for the two upper encodings, two runs had a freeze of 2.4 and 3.5 s and 9 and 12 unsynchronized seconds, against 5.6 s and 11 in one run with them. So those repairs are not the whole cause, and the change was not kept. The 32-vCPU VM had a load average of about 100, and the offset exceeded 500 ms even before the limit.
