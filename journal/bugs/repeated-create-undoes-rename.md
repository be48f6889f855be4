# repeated-create-undoes-rename

**Found by** the model tester `clients-7`.

**How it showed.** After a short lesson, a teacher renamed its recording with BigBlueButton's `updateRecordings`. A student's click repeated `create`, and the recording had its first name again.

**Cause.** `create` repeats its metadata while the lesson does not run, in case the first call has failed. That also holds after the last departure, and the repetition was the newest command.

**Fix.** The metadata of `create` is ordered before every other command, so it is only the default.

**Failed attempt.** One fixed version for it made the first `create` final, although a repetition before the lesson may bring a new name.

**Cost.** One field in the outbox's command.

**Test.** `TestRepeatedDefaultMetadataReplacesOnlyDefaults`.
