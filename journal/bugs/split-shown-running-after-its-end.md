# A split was shown as running when its target no longer got writes

**Found by** a review of the code.

**How it showed.** It was not seen on a cluster. A client that stops writing, and then sees the task running, may conclude that the target will have every write. Those after the inner switch would be missing.

**Cause.** The switch is a change of the catalog. The runner ends the task some store requests later, or its successor does.

**Fix.** A request for tasks reads the catalog too, and shows a rebuild that has switched as ended. Holding the source's writes until the record was stored would have failed them whenever a runner died.

**Cost.** Asking for a running rebuild's task reads the catalog, and the records twice.

**Test.** `SwitchedTasksTest`.
