# A model of the lesson rules

## Problem

With one roster per lesson (explicit-lessons.md), the leader, each gateway's router and each owner all decide where a join goes. Tests of one roster cannot show that they agree.

## The test

`TestLessonsMatchModelUnderFaults` runs the leader's core and three routers with their meetings in virtual time. The store, the forwarder, the sockets and the streams between gateways are in memory. A seed has 80 minutes of operations. After each one, every client's view and all attendance events must equal the model's.

The model was drafted from the documents before the implementation was read, and completed afterwards with replaced sessions, edits, deletion and adoption.

| Option | Result |
|---|---|
| A tolerance around each timeout | Not built: the model would need sets of possible states |
| **Steps of 90 s, with starts at second 80** | Every timeout and boundary falls between operations, so the comparison is exact. It cannot see an error of under about 20 s, nor two operations that race |
| Independent random operations only | Two wrong versions of `admit_all` passed 100 seeds. A planned sequence now changes the lobby between its reading and the request |

A seed costs about 0.2 CPU seconds. Of 20 mutations of the product, 19 fail within 100 seeds. The last, a takeover that restarts an empty lesson's timeout, needed a scenario of its own.

The generator omits three cases that the documents leave open: a deleted lesson in the 10 minutes after its last use, two waiting sessions of one participant that reconnect or move together, and a schedule that is added during a fault while an unscheduled lesson has a lobby.

## What it found

| Difference | Fix |
|---|---|
| One early visitor made a scheduled lesson take the newcomers of the open unscheduled one, through cached routes | Its assignment says whether that one has members |
| A resume without `lesson_id` got `session_ended` from another lesson during a failover | A rejected connection proves nothing. Each other lesson must refuse the session itself |
| A requested lesson that was gone led to a closed unscheduled one | That owner redirects |
| An unscheduled lesson opened again between later periods | Only the first start counts |
| A waiting student's fate depended on whether it had reconnected | The timetable names an unscheduled lesson too, and rule 7 covers everybody who waits |
| Lifting a policy's restriction let an empty lesson end after 10 s, which restored it | A restrictive policy counts as a decision |
| Rule 8 did not say from when the 10 s count | Reworded |

Reading the code, and running the same portal against 1bae2d4, showed three more. A schedule's expiry or deletion lifted the bans of an empty lesson, a deletion lifted the wait after `end`, and a deleted lesson's lobby never reached its teacher.

## A schedule that is added to a running lesson

1bae2d4 binds it. Only the chosen option was built.

| Option | Result |
|---|---|
| Rename the roster's key | Forwarders and fences know the key, so media would stop |
| Adopt whatever still runs 15 minutes before the start | Needs no state, but the next class inherits a lock and bans |
| **The schedule takes the running lesson's ID** | One ID for attendance, tokens and the API. The leader reads the roster's head and stores the ID in the assignment first, so the schedule's write alone decides |

The condition is that of 1bae2d4, a start within 15 minutes of the beginning, or a start that has passed.

## A nearer schedule that is added after a teacher has entered

A teacher who enters while only a later lesson is stored is in that lesson, and the added lesson's students waited without one. The options were compared by reading.

| Option | Result |
|---|---|
| The added schedule adopts the lesson | Tokens may name its ID |
| The later lesson stays open while it has a teacher | Today's attendance and policy would be tomorrow's, and links that name the added lesson still split the class |
| A very early teacher starts an unscheduled lesson | A teacher who is just 20 minutes early is then outside the scheduled one |
| Every member changes | A class loses its chat, bans and rooms without being asked |
| **The page of a teacher who is alone changes, and all other members get an offer** | The timetable needs only `previous_is_open`, which the model now compares. A class that has begun still needs its clicks |

A further option was designed and not built: the added schedule stores the later lesson as its host, and the leader sends newcomers there while the host's head has a teacher. That keeps late students with the class, but lets them pass the added lesson's bans and lobby, and the leader cannot tell that class from the later lesson's own, which has come early. Links that name the added lesson would still split it.

## Bans until the start

1bae2d4 keeps a lesson's bans in an early successor until its scheduled start. As ordinary bans they would last the whole lesson, and under the previous lesson's key they would refuse nobody who opens the link. They migrate as `RestrictionEarlyJoin`.
