# Of a script that both regions changed, one version was gone

**Found by** the author of the second region, who listed it as a limit.

**How it showed.** Both regions acknowledged a change of one script, template, set of synonyms or model. One version replaced the other, and nothing said so. A first `_start` did the same to a follower's own item of that name.

**Cause.** The regions agreed on a winner, and had no place for the loser.

**Fix.** The region that loses keeps its version as `NAME.replaced-N`, in the same change of the catalog, and reports that in its log and in `_status`. A winner that looks first notes that it has overruled that version. Without the note, the loser would take "seen there" for "taken over there". Equal contents are no conflict, so the ids that a set's rules are given now come from a checksum of the request.

Letting each region keep its own version would lose nothing either, but a follower would then answer with other synonyms than its leader. A separate list of losers would need routes to read and delete them. Health was left alone, since some clients refuse its `problems`.

**Cost.** The copies count towards the limits on such items until they are deleted. If one does not fit, the follower falls behind and says which limit that is.

**Test.** `MirrorTest.theVersionThatLosesIsKeptWhicheverRegionLooksFirst` and the three after it, and `RegionsIT.aSetThatBothRegionsChangeIsKeptUnlessTheyAgree`.
