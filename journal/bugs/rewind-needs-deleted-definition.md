# A rewind asked for a definition that cleanup had rightly deleted

**Found by** an independent test of the operator's tools.

**How it showed.** A history began under a feed that added fields. A few grace periods later, rewinds to its first minutes got a 500 that named a missing definition.

**Cause.** A chapter can begin with records that its waypoint already has. Cleanup keeps no definition for those, and the replay skips them, but the rewind copied every definition that the chapter named.

**Fix.** It leaves out those from before the waypoint. Histories that 0.4.0 left so can be rewound again, since nothing that they need was lost.

**Cost.** None.

**Test.** `WayBackTest.itNeedsNoDefinitionFromBeforeItsWaypoint`.
