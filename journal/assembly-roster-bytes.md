# Plain students are sent as columns

Each member of an assembly receives every other member's entry once. In the load test, 39 of an entry's 67 bytes were its keys, braces and role.

| Option | Assessment |
|---|---|
| `permessage-deflate` | Not built. The WebSocket library compresses per connection, so one delta would be compressed 3,000 times. Browsers would also compress everything that they send |
| A deflated field, shared by the receivers | Not built. It would gain more with long IDs, but a browser inflates only asynchronously, and each snapshot would cost the owner about 2 ms (estimated) |
| **Columns of IDs, indexes and names** | Built, for students whose entries have nothing else. It is an option of the join, so released clients keep working |

In a packet simulation, 3,000 members join one meeting in 30 s without media. The most roster bytes of any member fell from 202,574 to 87,852. IDs have 5 bytes there. With UUIDs and names of 15 bytes, an entry falls from 101 to 62 bytes (calculated), which is not half.
