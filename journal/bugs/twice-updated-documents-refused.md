# A bulk that updated many large documents twice each never got far

**How it showed.** One item was applied and all others got a 429, at each try.

**Cause.** A batch decides the first write of every id beforehand. Those used up the 32 MB that it may read, so the second write of the first id was refused, and with it all later ones.

**Fix.** Such a batch is cut to as many operations as it could decide, and decided again. The router sends the rest, as it does for any short reply. A second allowance for the later writes would have doubled the bound.

**Cost.** Such a batch reads its documents about twice.

**Test.** `WriteMemoryTest`.
