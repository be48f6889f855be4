# restore-defeats-unpublication

**Found by** the model tester `verify-recording-2`.

**How it showed.** A recording was published after two restores, in generation 3. The host was lost, the media survived, and the restore of a backup of generation 1 gave generation 2. Each `PATCH` with `published: false` then got 200 with `published: true`, and the link kept playing.

**Cause.** The [access log](older-database-lists-deleted-recording.md) orders publications by store version, and outlives the store and the database. A restore on an empty host cannot know its highest generation.

**Fix.** After its write, a change of `published` reads its lesson's log. If that has a higher generation, the change is committed again with that generation and its own revision. A restore [derives revisions from the time](new-host-repeats-generation.md), so that version is the highest. The repetition has no metadata, which would otherwise outrank later changes.

**Rejected designs.** Neither was built. An order by revision alone would make every restore depend on the clock. A read of the log before the commit would delay an unpublication while the storage does not answer.

**Cost.** One more read of the lesson's log per change of `published`, and one optional field of the command.

**Test.** `TestPublicationSupersedesThoseOfAHigherGeneration`.
