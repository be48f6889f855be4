# pinned-refusal-starts-no-zone

- **Found by** a model that read the overflow code.
- **Symptom:** a meeting that was pinned to a stopped overflow zone was refused until other demand started the zone.
- **Cause:** refusals of pinned meetings were no demand, because demand starts the next zone of the cluster file, which such a meeting cannot use.
- **Fix:** the refusal is demand for the pinned zone alone, for 15 s. It starts that zone or ends its idle drain, unless an operator has drained it. A pin to a full home zone still starts nothing: no overflow zone could take the meeting.
- **Cost:** one pinned join runs a zone for at least `overflow_idle_timeout`.
- **Test:** `TestRefusedPinnedMeetingStartsOnlyItsOverflowZone`.
