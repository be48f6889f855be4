# put-detaches-platform-lesson

**Found by** the model tester `access`.

**How it showed.** A `PUT` of a running BigBlueButton lesson hid it from its platform, and the next `create` split the class.

**Cause.** The request replaced the field `on_demand`, which the API can neither read nor write.

**Fix.** A replacement keeps it.

**Cost.** None.

**Test.** `TestReplacedScheduleStaysOnDemand`.
