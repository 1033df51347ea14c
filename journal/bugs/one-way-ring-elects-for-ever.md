# The office went round a ring of one-way cuts for ever

**Found by** an independent test of elections.

**How it showed.** Each of five nodes could not call the next two. The controller changed every 3 to 4 s.

**Cause.** A controller that two heirs cannot call passes its office on, and here that held for every node.

**Fix.** It does not do so within 4 s of being canvassed. The nodes that it has counted out canvass it, which shows that it can be called.

**Cost.** A controller that only such nodes can call keeps its office.

**Test.** `SignsOfLifeTest.theOfficeComesToRestInARingOfOneWayCuts`.
