# preemption-ignores-roles

**Fixed.** Found by a model, by reading.

**How it showed.** In a unit test, an overcommitted forwarder released a re-homed member with a source, and kept two without one. If that member is the teacher, the class loses its media.

**Cause.** `preemptTransports` releases the newest preemptible transport. `Admit` has no role.

**Fix.** [The order of degradation](../full-cpu-admission.md).

**Test.** `TestPreemptibleTransportsDegradeInOrderWithTeachersLast`.
