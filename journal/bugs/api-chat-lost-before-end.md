# api-chat-lost-before-end

**Found by** the model tester `record-5`.

**How it showed.** In a large lesson, members never got a message that the API had acknowledged before their removal or the `end`.

**Cause.** Broadcasts are paced, and a removal closed the connections first. By reading, a message in the same commit as an `end` was acknowledged and never stored.

**Fix.** The owner sends the unsent chat before it starts a commit that ends a session. A batch with chat takes no request that can remove its audience, and a batch in which a teacher has left takes no chat.

**Rejected.** Acknowledging the API's message after its broadcast leaves the case of the shared commit.

**Cost.** A moderation that arrives with chat waits one more commit, and a removal can cause one unpaced broadcast.

**Test.** `TestAcknowledgedChatPrecedesRemovalAndEnd`.
