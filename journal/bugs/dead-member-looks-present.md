# dead-member-looks-present

**Found by** a model tester of the pages, in Chromium.

**How it showed.** After the crash of the teacher's tab, the last picture stayed unmarked for 15.5 s.

**Cause.** Only the member's expiry changed the tile.

**Fix.** A camera's tile says "Video interrupted" after 3 s without a decoded picture. Silence and a crash look alike in the media of a member without a camera, so the owner also announces who has had no WebSocket for 3 s, and such a tile says "Connection: interrupted". The message `disconnections` is not durable, so it costs no commit.

**Wrong guess.** A track is also idle while its slot has no source, so the first version marked a camera that had just been turned on. The count now starts when a tile shows the track.

**Cost.** One more reading of the statistics per second. At most two broadcasts per second while the list changes. Above 100 members it has only teachers, because a gateway's crash would send thousands of indexes to each member.

**Test.** `web/test/class_controls.test.js`. `crashed_member.test.js` and `internal/gateway/meeting/disconnections_test.go` have a member without a camera.
