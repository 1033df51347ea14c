# A template inside its limits held a thread for minutes

**Found by** an independent stress test.

**How it showed.** Two searches with a parameter of three million spaces, in 62,500 rounds, held all the workers of a node long after their clients had left. A thousand `url` sections inside each other gave a 500.

**Cause.** The limits counted tags and what they wrote, and a tag's own cost had no bound. Three braces parsed their parameter anew each time, and each name was sought through all open sections.

**Fix.** What is parsed counts as characters, and a look-up counts by its sections and the length of its name. So rendering is bounded at some tens of milliseconds again, and needs no deadline. An overflow of the stack is a 400.

**Cost.** A template over 16 sections deep reaches the limit on tags sooner.

**Test.** `SearchTemplateTest.paddingAndDepthCountAsWork` and `sectionsThatTheStackCannotHoldGetA400`.
