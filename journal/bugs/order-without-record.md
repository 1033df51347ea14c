# A job's order outlived its node by an hour

**Found by** `CheckIT`, whose bucket was once not clean.

**Cause.** A job's order is stored before its record. The controller could not tell a node that had died between the two from a slow one, whose job would never end without its order. So it waited an hour.

**Fix.** If no live node claims the order, the controller creates an ended record in the missing one's place, and then deletes the order. A node that was only cut off loses its own write, and starts again under a new id.

**Cost.** That record stays for seven days, as any result does. No task shows it.

**Test.** `JobServiceTest`.
