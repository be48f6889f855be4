# Leaves of sessions that the history has finished

**Problem.** A restored roster has members who left after the backup, and they expire again. On real processes, that had four effects:

- The webhook got a second `left`, with another ID and a later time.
- An erased session returned with its name, also on the webhook.
- A member whom the backup lacked got no `left` on the webhook.
- After a rollback and a second upgrade, such a member stayed present for ever, because the corrections read only the sessions of the new outbox.

The options were compared by reading.

| Option | Result |
|---|---|
| Drop the events of sessions that joined before an erasure | One slow clock would delete later sessions |
| List the affected sessions in a table when the restore is detected | It is too late if the members expire while the database is down |
| Drop a leave whose session is not open, and has ended or belongs to an erased participant | Chosen. It costs one index lookup for each leave whose join is in an earlier batch |

**Cost.** Inserting 180,000 joins and then their leaves into PostgreSQL ran at 16,200 to 22,600 events/s before, and at 16,700 to 20,100 after; the medians are 20,600 and 17,000. These are three alternating runs on 4 cores of a busy 32-vCPU VM.

**Limits.** A new outbox ends the open sessions of all others, so several stores cannot share a database yet. After a gap, the webhook gets no `unknown` leave, because it may have got the real one.
