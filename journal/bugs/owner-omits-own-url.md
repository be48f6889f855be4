# owner-omits-own-url

**Found by** a model, by reading.

**How it showed.** In a unit test with ten gateways per zone, the owner's `gateway_urls` lacked the owner. A member whom the listed ones refuse then expires, although the owner would accept it. The expiry itself was not run.

**Cause.** The owner announced four random gateways of its zone, and only its own refusals defer expiry.

**Fix.** It is always one of the four, unless it drains. A member who has not resumed since a takeover may still not know the new owner. Deferring expiry in all gateways was rejected: one overloaded gateway would delay every absence policy by 2 minutes.

**Cost.** In a zone of over four gateways, the clients of a failed owner know three others there, and usually knew four.

**Test.** `TestOwnerAnnouncesItsOwnURLUnlessItDrains`.
