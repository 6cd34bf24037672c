# A standby retired just after its driver had died

**Found by** the checker's `cloud-drivers-share-a-full-quota`, seed 911037. Mended in 0.7.0, by 6efad589.

A standby left at a fixed age, and only the driver on duty summons the next. If that had ended in the 7 s before, a detached job had no driver until someone ran `wait`.
Now the standby leaves only once it has seen a new bulletin after that age. A driver that dies in the next half second is still not replaced.

In `a_standby_does_not_retire_from_a_driver_that_has_just_died`, all six moments left the job waiting before, and none does now (simulated).
