# lifting-before-start-is-lost

**Found by** the model tester `access`.

**How it showed.** The teacher's join undid an acknowledged `unban`, `disable_lobby` or `stop_recording` of the API.

**Cause.** The start applied the whole policy after those moderations.

**Fix.** A moderation before the start adds the digest of the policy's opposite action to `Lesson.ActionDigests`, so the start skips it. An edit that removes the action also removes that digest.

**Rejected.** Applying the policy at the first moderation: a later edit could then lift nothing, although the lesson has not started.

**Cost.** None.

**Test.** `TestModerationBeforeStartOverridesPolicy`.
