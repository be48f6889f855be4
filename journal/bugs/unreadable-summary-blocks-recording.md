# unreadable-summary-blocks-recording

**Found by** the model tester `verify-recording`, as a lead.

**How it showed.** A recording whose `.summary` object could not be read stayed `pending`.

**Cause.** The error failed the index, although a summary only repeats the headers of segments.

**Fix.** The finisher then reads the segments' own headers. If the storage is down, those reads fail too.

**Cost.** None.

**Test.** `TestUnreadableSummaryOrDescriptionDoesNotBlockItsRecording`.
